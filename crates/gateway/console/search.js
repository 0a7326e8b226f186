// One payment's way, found by its nonce or by its key.

import { money } from "./money.js";
import { ask, duration, el, link, whole } from "./parts.js";

/** How long to wait for both shards of a payment, before asking only the payer's. */
const BOTH_SHARDS_MS = 2000;
const BUCKETS = 4096;
/** The kinds of debit whose money has yet to reach anybody. */
const LEAVING = ["sent", "debited"];
const roles = new Map();

export const account = (number) =>
  link(`account/${number}`, number === 0 ? "the treasury" : `account ${number}`);
export const words = (name) => name.replaceAll("_", " ");
export const time = ({ time_us }) =>
  new Date(time_us / 1000).toJSON()?.replace("T", " ").replace("Z", " UTC") ?? "the far future";
const where = ({ shard, place }) => `shard ${shard}, block ${place.replace(".", ", record ")}`;

/** As text, if that is what it is. */
export function reference(hex = "") {
  const bytes = (hex.match(/../g) ?? []).map((pair) => parseInt(pair, 16));
  const text = String.fromCharCode(...bytes).replace(/\0+$/, "");
  return text && el("code", /^[ -~]+$/.test(text) ? text : hex);
}

/** Whether a record placed a hold or ended one. A hold is an account in its payer's bucket. */
export async function holdStep({ kind, transfer }) {
  if (kind !== "paid" || (transfer.payer - transfer.payee) % BUCKETS !== 0) return null;
  if (await isHold(transfer.payee)) return "Hold";
  return (await isHold(transfer.payer)) ? "Release" : null;
}

/** An account keeps that role for good, so each is asked about once. */
function isHold(number) {
  if (!roles.has(number)) {
    roles.set(number, ask(`/console/accounts/${number}`));
    roles.get(number).catch(() => roles.delete(number));
  }
  return roles.get(number).then((it) => it.role === "hold");
}

/** A payment is most often looked for when the shard that it is going to is down. */
async function find(path) {
  try {
    return await ask(`${path}?level=2`, BOTH_SHARDS_MS);
  } catch (error) {
    if (error.status < 500) throw error;
    const record = await ask(`${path}/record?level=2`);
    const state = { sent: "unknown", debited: "unknown", paid: "credited" }[record.kind] ?? record.kind;
    return { state, is_final: record.anchored_height != null, record };
  }
}

export async function paymentDetail(payer, nonce) {
  const payment = await find(`/v1/payments/${payer}/${nonce}`);
  const what = (payment.record && (await holdStep(payment.record))) ?? "Payment";
  const heading = el("h2", `${what} ${payer}/${nonce}`);
  if (!payment.record)
    return { content: [heading, el("p.quiet", "Nothing has taken this nonce so far.")] };
  const content = [heading, el("p", summary(payment.record)), el("ol.way", steps(payment))];
  return {
    content,
    isSettled: payment.is_final && !["in_flight", "unknown"].includes(payment.state),
  };
}

/** A teller's id is the payer and the nonce of its first leg. Only a teller checks the id's ending. */
export async function transferDetail(payer, nonce) {
  const { content, isSettled } = await paymentDetail(payer, nonce);
  const caution = "An id from before a restore or a rebuild may have named another payment.";
  return { content: [content, el("p.quiet", `A split's further legs have the next nonces. ${caution}`)], isSettled };
}

function summary({ transfer, currency }) {
  if (!transfer) return [];
  return [
    el("b", money(transfer.amount, currency)),
    [" from ", account(transfer.payer), " to ", account(transfer.payee), " "],
    reference(transfer.reference),
  ];
}

/** A request can make many payments. One alone is followed at once. */
export async function keyDetail(scope, key) {
  const used = await ask(`/console/accounts/${scope}/keys/${key}`);
  const [name, text] = [scope, key].map(decodeURIComponent);
  const heading = el("h2", "Key ", el("code", text), " of ", link(`account/${scope}`, name));
  if (!used) {
    const none = "Nothing has used this key so far, or within the days for which keys are kept.";
    return { content: [heading, el("p.quiet", none)] };
  }
  // An entry across buckets is decided on its last shard, and these records are of its first.
  const hasSetOut = used.records.at(-1)?.kind === "stayed";
  const done = hasSetOut ? "Set out for other shards" : "Done";
  const outcome = used.is_cancellation ? "Cancelled" : used.reason ? `Declined: ${used.reason}` : done;
  const records = used.records.filter((it) => !["noted", "stayed"].includes(it.kind));
  const only = used.records.length === 1 && used.records[0].transfer;
  const way = only && (await paymentDetail(only.payer, only.nonce));
  let isUnderWay = false;
  const item = async (record) => {
    const { payer, nonce } = record.transfer ?? {};
    if (!record.transfer) return el("li", account(record.account), ` ${record.kind}`);
    const id = link(`payment/${payer}/${nonce}`, `${payer}/${nonce}`);
    const step = await holdStep(record);
    const { state } = LEAVING.includes(record.kind) ? await find(`/v1/payments/${payer}/${nonce}`) : {};
    isUnderWay ||= ["in_flight", "unknown"].includes(state);
    return el("li", id, " ", step && `${step} of `, summary(record), state && [" ", el("b", words(state))]);
  };
  const content = [
    heading,
    el("p", el("b", outcome), ` at ${time(used)} · ${used.is_final ? "final" : "not final yet"}`),
    used.metadata && el("p.metadata", el("code", used.metadata)),
    hasSetOut && el("p.quiet", "These are its first legs. A teller tells the rest, and how it was decided."),
    way ? way.content : el("ul", await Promise.all(records.map(item))),
  ];
  return { content, isSettled: used.is_final && !isUnderWay && (!way || way.isSettled) };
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
  if (!LEAVING.includes(record.kind)) {
    const outcome = {
      credited: step("done", "Credited", "in the same step, on the same shard"),
      declined: step("stopped", "Declined", words(record.reason ?? ""), "no money moved"),
      cancelled: step("stopped", "Cancelled", "the nonce is used", "no money moved"),
    };
    return [acknowledged, outcome[state], final];
  }
  if (!delivery) {
    const shard = record.ticket ? `shard ${record.ticket.destination}` : "a shard on its entry's way";
    const silent = `not known: ${shard} does not answer`;
    const why = state === "unknown" ? silent : "the money is between shards";
    return [acknowledged, final, step("waiting", "Credited", why)];
  }
  const later = `${duration(Math.max(0, delivery.time_us - record.time_us) / 1000)} later, by the leaders' clocks`;
  const why = record.kind === "sent" ? "the payee does not take it" : "its entry was declined, or its payee does not take it";
  const [look, name] = state === "returned" ? ["stopped", `Returned: ${why}`] : ["done", "Credited"];
  return [acknowledged, final, step(look, name, where(delivery), later)];
}
