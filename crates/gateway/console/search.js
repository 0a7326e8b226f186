// One payment's way, and one account's statement, from the same API that integrators use.

import { ask, duration, el, link, table, whole } from "./parts.js";

const PAGE_LINES = 25;
const COLUMNS = ["Time", "Payment", "What", "Reference", ">Amount", ">Balance"];
/** How long to wait for both shards of a payment, before asking only the payer's. */
const BOTH_SHARDS_MS = 2000;

const account = (number) =>
  link(`account/${number}`, number === 0 ? "the treasury" : `account ${number}`);
const words = (name) => name.replaceAll("_", " ");
const time = ({ time_us }) =>
  `${new Date(time_us / 1000).toISOString().slice(0, -1).replace("T", " ")} UTC`;
const where = ({ shard, place }) => `shard ${shard}, block ${place.replace(".", ", record ")}`;

/** As text, if that is what it is. */
function reference(hex = "") {
  const bytes = (hex.match(/../g) ?? []).map((pair) => parseInt(pair, 16));
  const text = String.fromCharCode(...bytes).replace(/\0+$/, "");
  return text && el("code", /^[ -~]+$/.test(text) ? text : hex);
}

/** A payment is most often looked for when the shard that it is going to is down. */
async function find(path) {
  try {
    return await ask(path, BOTH_SHARDS_MS);
  } catch (error) {
    if (error.status < 500) throw error;
    const record = await ask(`${path}/record`);
    const state = { sent: "unknown", paid: "credited" }[record.kind] ?? record.kind;
    return { state, is_final: record.anchored_height != null, record };
  }
}

export async function paymentDetail(payer, nonce) {
  const payment = await find(`/v1/payments/${payer}/${nonce}`);
  const heading = el("h2", `Payment ${payer}/${nonce}`);
  if (!payment.record)
    return { content: [heading, el("p.quiet", "Nothing has taken this nonce so far.")] };
  const { transfer } = payment.record;
  const summary = transfer && [
    el("b", whole(transfer.amount)),
    [" from ", account(transfer.payer), " to ", account(transfer.payee), " "],
    reference(transfer.reference),
  ];
  const content = [heading, el("p", summary), el("ol.way", steps(payment))];
  return {
    content,
    isSettled: payment.is_final && !["in_flight", "unknown"].includes(payment.state),
  };
}

function steps({ state, is_final, record, delivery }) {
  const step = (look, name, ...lines) =>
    el(
      `li.${look}`,
      el("b", name),
      lines.map((it) => el("span", it)),
    );
  const acknowledged = step("done", "Acknowledged", where(record), time(record));
  const anchored = record.anchored_height && `at anchored height ${whole(record.anchored_height)}`;
  const final = is_final
    ? step("done", "Final", "proved, verified and anchored", anchored)
    : step("waiting", "Final", "its block is not anchored yet");
  if (record.kind !== "sent") {
    const outcome = {
      credited: step("done", "Credited", "in the same step, on the same shard"),
      declined: step("stopped", "Declined", words(record.reason ?? ""), "no money moved"),
      cancelled: step("stopped", "Cancelled", "the nonce is used", "no money moved"),
    };
    return [acknowledged, outcome[state], final];
  }
  if (!delivery) {
    const silent = `not known: shard ${record.ticket.destination} does not answer`;
    const why = state === "unknown" ? silent : "the money is between shards";
    return [acknowledged, final, step("waiting", "Credited", why)];
  }
  const later = `${duration(Math.max(0, delivery.time_us - record.time_us) / 1000)} later, by the leaders' clocks`;
  const [look, name] =
    state === "returned" ? ["stopped", "Returned: no such payee"] : ["done", "Credited"];
  return [acknowledged, final, step(look, name, where(delivery), later)];
}

/** The newest lines that are still kept, before `from` if there is one. */
async function kept(path, from) {
  const cursor = from ? `&from=${from}` : "";
  try {
    return await ask(`${path}/statement?order=desc&limit=${PAGE_LINES}${cursor}`);
  } catch (error) {
    if (error.reason !== "pruned") throw error;
    return { ...(await kept(path, error.from ?? "0.0")), isPruned: true };
  }
}

export async function accountDetail(number, from) {
  const path = `/v1/accounts/${number}`;
  const [standing, page] = await Promise.all([ask(path), kept(path, from)]);
  const last = standing.nonce - 1;
  const rows = page.lines.map((it) => line(Number(number), it));
  const content = [
    el("h2", `Account ${number}`),
    el(
      "p",
      "Balance ",
      el("b", whole(standing.balance)),
      last >= 0 && [" · ", link(`payment/${number}/${last}`, "its latest payment")],
    ),
    page.isPruned && el("p.quiet", "Earlier lines are no longer kept."),
    rows.length > 0
      ? el("div.statement", table(COLUMNS, rows))
      : el("p.quiet", "No lines here."),
    page.brought_forward > 0 && el("p.quiet", `Brought forward: ${whole(page.brought_forward)}`),
    page.begins_at_restore &&
      el("p.quiet", "This ledger was restored from a backup. Any earlier lines are in the old one."),
    page.more && el("p", link(`account/${number}/${page.next}`, "Earlier lines")),
  ];
  return { content, isSettled: true };
}

function line(own, { record, balance }) {
  const { payer, nonce, payee, amount, reference: hex } = record.transfer ?? record;
  const payment = nonce != null && link(`payment/${payer}/${nonce}`, `${payer}/${nonce}`);
  let [what, sign] = [words(record.kind), ""];
  if (record.kind === "declined") what = `declined: ${words(record.reason)}`;
  else if (record.kind === "received" && (record.is_return || record.delivery === "refunded")) {
    [what, sign] = [["returned from ", account(payee)], "+"];
  } else if (amount && payer === payee) what = "to itself";
  else if (amount)
    [what, sign] =
      payer === own ? [["to ", account(payee)], "−"] : [["from ", account(payer)], "+"];
  const change = amount && el(sign ? "span" : "span.quiet", sign + whole(amount));
  return [time(record), payment, what, reference(hex), change, whole(balance)];
}
