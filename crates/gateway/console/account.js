// One account: its terms, its holds and its statement.

import { money } from "./money.js";
import { ask, el, link, table } from "./parts.js";
import { account, holdStep, reference, time, words } from "./search.js";

const PAGE_LINES = 25;
const COLUMNS = ["Time", "Payment", "What", "Reference", ">Amount"];
const ROLES = { hold: "keeps a hold", officer: "an officer's lane", till: "a till, which keeps another account's money" };

/** The newest lines that are still kept, before `from` if there is one. */
async function kept(path, from) {
  const cursor = from ? `&from=${from}` : "";
  try {
    return await ask(`${path}/statement?level=2&order=desc&limit=${PAGE_LINES}${cursor}`);
  } catch (error) {
    if (error.reason !== "pruned") throw error;
    return { ...(await kept(path, error.from ?? "0.0")), isPruned: true };
  }
}

/** `name` is its number, or `@` and its name. */
export async function accountDetail(name, from) {
  const it = await ask(`/console/accounts/${name}`);
  const { number, currency } = it;
  const page = await kept(`/v1/accounts/${number}`, from);
  const steps = await Promise.all(page.lines.map((each) => holdStep(each.record)));
  const rows = page.lines.map((each, index) => line(it, each, steps[index]));
  const hasFunds = page.funds_brought_forward != null;
  const columns = [...COLUMNS, hasFunds ? ">Funds" : ">Balance"];
  const broughtForward = page.brought_forward ?? page.funds_brought_forward;
  const content = [
    el("h2", `Account ${number}`, name !== String(number) && ` · ${decodeURIComponent(name)}`),
    figures(it),
    it.has_name &&
      name === String(number) &&
      el("p.quiet", "It has a name, of which the ledger keeps only a hash. Search for @name."),
    it.holds.length > 0 && holds(it),
    page.isPruned && el("p.quiet", "Earlier lines are no longer kept."),
    rows.length > 0 ? el("div.statement", table(columns, rows)) : el("p.quiet", "No lines here."),
    broughtForward > 0 && el("p.quiet", `Brought forward: ${money(broughtForward, currency)}`),
    hasFunds && el("p.quiet", "Funds are the money on hand, with what the account was lent."),
    it.held > 0 && el("p.quiet", "A line leaves out what is held."),
    page.begins_at_restore &&
      el("p.quiet", "This ledger was restored from a backup. Any earlier lines are in the old one."),
    page.more && el("p", link(`account/${name}/${page.next}`, "Earlier lines")),
  ];
  return { content, isSettled: true };
}

function figures(it) {
  const figure = (name, amount) => [`${name} `, el("b", money(amount, it.currency))];
  const isHold = it.role === "hold";
  const parts = [
    figure(isHold ? "Held" : "Balance", it.balance),
    it.balance.startsWith("-") && figure("owes", it.balance.slice(1)),
    it.held > 0 && figure("held", it.held),
    it.limit > 0 && figure("overdraft limit", it.limit),
    it.lent > 0 && figure("lent to it", it.lent),
    it.available !== it.balance && figure("available", it.available),
    it.frozen && el("b.bad", "frozen"),
    it.closed && el("b.bad", "closed"),
    ROLES[it.role],
    it.nonce > 0 && link(`payment/${it.number}/${it.nonce - 1}`, "its latest payment"),
  ];
  return el(
    "p.figures",
    parts.filter(Boolean).map((part, index) => [index > 0 && " · ", part]),
  );
}

function holds({ holds, has_more_holds, currency }) {
  const row = (it) => [
    money(it.amount, currency),
    account(it.payee),
    time({ time_us: it.expires_us }),
    account(it.account),
  ];
  return el(
    "div.holds",
    table([">Held", "For", "Until", "Kept in"], holds.map(row)),
    has_more_holds && el("p.quiet", "It has more holds. `kedge hold list` gives them all."),
  );
}

/** A declined payment can be in another currency than its payer. */
function line({ number, currency }, { record, change, balance, funds }, step) {
  const { payer, nonce, payee, amount, reference: hex } = record.transfer ?? record;
  const payment = nonce != null && link(`payment/${payer}/${nonce}`, `${payer}/${nonce}`);
  let what = record.kind === "changed" ? "terms changed" : words(record.kind);
  if (record.reason) what = `declined: ${words(record.reason)}`;
  else if (step === "Hold") what = ["held in ", account(payee)];
  else if (step === "Release") what = ["released from ", account(payer)];
  else if (record.is_return || record.delivery === "refunded") what = ["returned from ", account(payee)];
  else if (record.transfer && payer === payee) what = "to itself";
  else if (record.transfer) what = payer === number ? ["to ", account(payee)] : ["from ", account(payer)];
  const moved =
    change === "0"
      ? amount && el("span.quiet", money(amount, record.currency))
      : (change > 0 ? "+" : "") + money(change, currency);
  return [time(record), payment, what, reference(hex), moved, money(balance ?? funds, currency)];
}
