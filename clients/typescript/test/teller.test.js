/** The installed package against real tellers. Even accounts live on shard 0. */

import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { createServer } from "node:net";
import { execFileSync } from "node:child_process";
import { generateKeyPairSync, randomUUID } from "node:crypto";
import { getEventListeners, once } from "node:events";
import process from "node:process";
import { ReadableStream } from "node:stream/web";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import * as errors from "kedge";
import { Teller } from "kedge";

import { kedge, startLedger, startTeller, stopAll } from "./ledger.js";

const BALANCE = 2n ** 55n;
let access, teller;

before(async () => {
  // Only a failing test waits so long.
  access = { ...(await startLedger()), timeoutMs: 120_000 };
  teller = new Teller(access);
});
after(stopAll);

const gain = async (account) => (await teller.account(account)).balance - BALANCE;
const range = (length) => Array.from({ length }, (_, index) => index);

async function failure(kind, call) {
  const error = await call.then(
    () => assert.fail("it succeeded"),
    (error) => error,
  );
  assert.equal(error.constructor, kind, error);
  return error;
}

/** A client whose first attempts meet these faults, one each. */
function faulty(...faults) {
  return new Teller({ ...access, fetch: (...request) => (faults.shift() ?? fetch)(...request) });
}

async function loseAnswer(...request) {
  await (await fetch(...request)).text();
  throw new TypeError("fetch failed");
}

test("the README's example pays once, however often it runs", async () => {
  const run = () => execFileSync(process.execPath, ["readme.js"], { encoding: "utf8", env: {} });
  assert.deepEqual([run(), run()], Array(2).fill(`credited ${BALANCE + 250n}n\n`));
  assert.deepEqual(await Promise.all([1, 3, 4, 5, 6].map(gain)), [-3650n, 950n, 50n, 1200n, 1200n]);
  assert.equal((await teller.account("@ann")).balance, 650n);
});

test("a key that is not ASCII is the same in a header and in a body, by Node's client and by fetch", async () => {
  const request = { key: "é€😀 hold", from: 87, to: 99, amount: 5n };
  const held = await teller.placeHold(request);
  assert.equal((await faulty().placeHold(request)).id, held.id);
  assert.equal((await teller.find(87, request.key)).hold, held.id);
});

test("a teller that hangs is left at the timeout, or at once on a signal", async () => {
  const hung = createServer((socket) => socket.resume().unref()).listen(0, "127.0.0.1").unref();
  await once(hung, "listening");
  const client = new Teller({ ...access, url: `http://127.0.0.1:${hung.address().port}` });
  assert.match((await failure(errors.ReadFailed, client.currencies({ timeoutMs: 1 }))).message, /timed out/);
  await failure(errors.ReadFailed, client.currencies({ timeoutMs: 600_000, signal: AbortSignal.timeout(50) }));
});

test("amounts and metadata are exact, and read back by key, by id and in the statement", async () => {
  const [key, amount, metadata] = ["a/b?c#d %é😀", 2n ** 53n + 1n, { big: 2n ** 63n + 1n, small: 7 }];
  const deadline = new Date(Date.now() + 600_000);
  const paid = await teller.pay({ key, from: 10, to: 11n, amount, reference: "rent", metadata, deadline });
  assert.deepEqual([paid.status, paid.isFinal, paid.from, paid.metadata], ["credited", true, 10, metadata]);
  assert.deepEqual(paid.legs, [{ to: 11, amount, reference: "rent", status: "credited" }]);
  assert.equal((await teller.find(10, key)).id, paid.id);
  assert.deepEqual(await teller.transfer(paid.id), { ...paid, replayed: false });
  assert.equal(await teller.find(11, key), undefined);

  await teller.pay({ key: randomUUID(), from: 10, to: 11, amount: 1n });
  await teller.pay({ key: randomUUID(), from: 10, to: 11, amount: 1n });
  const balances = [];
  for (let page = { more: true }; page.more; ) {
    page = await teller.statement(11, { cursor: page.next, limit: 2 });
    balances.push(...page.lines.map((line) => line.balance - BALANCE - amount));
  }
  assert.deepEqual(balances, [0n, 1n, 2n]);
  assert.equal((await teller.statement(11, { order: "desc", before: deadline })).lines[0].amount, 1n);
  assert.deepEqual((await teller.statement(11, { since: deadline })).lines, []);
});

test("an entry pays from a sub-account first, and its hold is raised and captured twice", async () => {
  const ann = await teller.openAccount({ name: "entries" });
  const promo = await teller.openAccount({ parent: "@entries", name: "promo" });
  assert.deepEqual([promo.parent, promo.name], [ann.id, "promo"]);
  assert.deepEqual((await teller.subAccounts("@entries")).accounts.map((it) => it.id), [promo.id]);
  await teller.pay({ key: randomUUID(), from: 0, legs: [{ to: "@entries", amount: 900n }, { to: `${ann.id}~promo`, amount: 30n }] });
  const steps = [
    { from: "@entries~promo", to: 0, upTo: "all" },
    { from: "@entries", to: 0, amount: 100n, less: [0] },
    { hold: "@entries", to: 0, amount: 50n },
    { check: "@entries", atLeast: 700n },
  ];
  const { hold, legs } = await teller.entry({ key: randomUUID(), steps });
  assert.deepEqual(legs.map((leg) => [leg.step, leg.amount]), [[0, 30n], [1, 70n]]);
  assert.equal((await failure(errors.Declined, teller.entry({ key: randomUUID(), steps }))).transfer.step, 3);

  assert.equal((await teller.adjust(hold, { amount: 80n })).amount, 80n);
  const first = await teller.capture(hold, { key: randomUUID(), amount: 20n, keep: true, by: 0 });
  const last = await teller.entry({ key: randomUUID(), steps: [{ adjust: hold, expiresInS: 60 }, { capture: hold, amount: "all" }] });
  const { captured, captures } = await teller.hold(hold);
  assert.deepEqual([captured, captures], [80n, [first.id, last.id]]);
});

test("an account has a floor and a ceiling, and a forced refund passes the floor", async () => {
  const [ann, shop] = await Promise.all(["debtor", "charged"].map(async (name) => (await teller.openAccount({ name })).id));
  const { min, max, remoteDebits } = await teller.updateAccount(ann, { min: -50n, max: 9n, remoteDebits: true });
  assert.deepEqual([min, max, remoteDebits], [-50n, 9n, true]);
  const sale = await teller.pay({ key: randomUUID(), from: ann, to: shop, amount: 50n });
  await teller.entry({ key: randomUUID(), steps: [{ from: shop, to: 0, amount: 51n, force: true }] });
  await teller.refund(sale.id, { key: randomUUID(), amount: 20n, force: true });
  assert.deepEqual([(await teller.account(ann)).balance, (await teller.account(shop)).balance], [-30n, -21n]);
});

test("whatever does not pay throws, and says what became of the key", async () => {
  const pay = (key, to, amount) => teller.pay({ key, from: 20, to, amount });
  const declined = await failure(errors.Declined, pay("a", 21, BALANCE + 1n));
  assert.deepEqual([declined.reason, JSON.parse(JSON.stringify(declined)).key], ["insufficient_funds", "a"]);
  await failure(errors.KeyReused, pay("a", 21, 1n));
  await failure(errors.Returned, pay("b", 999_999, 1n));
  assert.equal((await teller.cancel(20, "a")).status, "declined");
  assert.equal((await teller.cancel(20, "c")).status, "cancelled");
  await failure(errors.Cancelled, pay("c", 21, 1n));
  await failure(errors.Refused, pay("d", 21, 0n));
  const paid = await pay("d", 21, 5n);
  assert.equal((await failure(errors.TooLate, teller.cancel(20, "d"))).transfer.id, paid.id);
  await failure(errors.ReadFailed, teller.account(999_999));
  const stranger = new Teller({ ...access, token: "wrong" });
  await failure(errors.Refused, stranger.pay({ key: randomUUID(), from: 20, to: 21, amount: 1n }));
  await failure(errors.Unknown, stranger.cancel(20, "d"));
  await failure(errors.ReadFailed, stranger.find(20, "d"));

  const batch = [7n, BALANCE].map((amount) => ({ key: `batch-${amount}`, from: 20, to: 21, amount }));
  const { results } = await failure(errors.BatchFailed, teller.payBatch(batch));
  assert.deepEqual([results[0].status, results[1].constructor], ["credited", errors.Declined]);
  assert.equal(await gain(20), -12n);
});

test("metadata keeps a key that every object inherits", async () => {
  const metadata = JSON.parse('{"__proto__": {"a": 1}, "b": {"__proto__": "c"}, "constructor": 2}');
  const paid = await teller.pay({ key: randomUUID(), from: 12, to: 13, amount: 1n, metadata });
  assert.deepEqual([paid.metadata, (await teller.transfer(paid.id)).metadata], [metadata, metadata]);
});

test("a statement whose start is pruned says where the rest begins", async () => {
  const problem = { reason: "not_kept", detail: "pruned", outcome: "refused", from: "7.0" };
  const client = faulty(async () => globalThis.Response.json(problem, { status: 409 }));
  const { reason, cursor } = await failure(errors.ReadFailed, client.statement(10));
  assert.deepEqual([reason, cursor], ["not_kept", "7.0"]);
});

test("a mistaken argument pays nothing", async () => {
  const good = { key: "good", from: 30, to: 31, amount: 1n };
  const mistakes = [{ amount: 1 }, { amount: "1" }, { to: 1.5 }, { from: false }, { key: "" }, { key: ".." }];
  for (const mistake of [...mistakes, { key: null }, { key: 7 }, { deadline: new Date(NaN) }, { metadata: [NaN] }]) {
    await failure(errors.InvalidArgument, teller.pay({ ...good, ...mistake }));
  }
  await failure(errors.InvalidArgument, teller.pay(good, { idempotencyKey: "a" }));
  await failure(errors.Refused, teller.pay({ ...good, idempotencyKey: "a" }));
  await failure(errors.Refused, teller.pay({ ...good, legs: [{ to: 32, amount: 1n }] }));
  await failure(errors.InvalidArgument, teller.payBatch([{ ...good, key: undefined }]));
  await failure(errors.InvalidArgument, teller.payBatch(range(1001).map((it) => ({ ...good, key: `k${it}` }))));
  for (const mistake of [{ url: "localhost:7200" }, { url: `${access.url}/v1` }, { url: [] }, { token: undefined }]) {
    assert.throws(() => new Teller({ ...access, ...mistake }), errors.InvalidArgument);
  }
  assert.equal(await gain(30), 0n);
});

test("no call pays under a key that its caller could not give again", async () => {
  const leg = { from: 32, to: 33, amount: 1n };
  for (const call of [
    teller.pay(leg),
    teller.sweep({ from: 32, to: 33 }),
    teller.exchange({ sell: leg, buy: leg }),
    teller.entry({ steps: [leg] }),
    teller.placeHold(leg),
    teller.capture("32-4128-0", { amount: 1n }),
    teller.refund("33-0", { amount: 1n }),
  ].map((it) => failure(errors.InvalidArgument, it))) {
    assert.match((await call).message, /key/);
  }
  assert.equal(await gain(32), 0n);
});

test("lost and garbled answers are retried with the same key", async () => {
  const page = () => new Response("<h1>Bad gateway</h1>", { status: 502 });
  const short = () => Response.json({ transfers: [] });
  const paid = await faulty(loseAnswer, page, short).pay({ key: randomUUID(), from: 40, to: 41, amount: 5n });
  assert.deepEqual([paid.status, await gain(41)], ["credited", 5n]);
});

test("a refusal after a lost answer is unknown, and the error's key settles it", async () => {
  const request = { key: "dropped", from: 42, to: 43, amount: 5n };
  const dropToken = (url, options) => fetch(url, { ...options, headers: {} });
  const error = await failure(errors.Unknown, faulty(loseAnswer, dropToken).pay(request));
  assert.ok(error.message.includes(error.key));
  await teller.pay({ ...request, key: error.key });
  assert.equal(await gain(43), 5n);
});

test("a teller that hangs ends in Unknown, at the timeout or the signal", async () => {
  const hang = (_, { signal }) => new Promise((_, reject) => (signal.onabort = () => reject(signal.reason)));
  const request = { key: "hang", from: 44, to: 45, amount: 5n };
  assert.equal((await failure(errors.Unknown, faulty(hang).pay(request, { timeoutMs: 50 }))).key, "hang");
  await failure(errors.Unknown, faulty(hang).pay(request, { signal: AbortSignal.timeout(50) }));
});

test("each payment is made once while tellers are killed under load", async () => {
  const doomed = [await startTeller(), await startTeller()];
  const client = new Teller({ ...access, url: [...doomed.map((it) => it.url), access.url] });
  const ids = new Set();
  const work = async (worker) => {
    for (const round of range(8)) {
      const request = { key: `${worker}-${round}`, from: 50 + (worker % 2), to: 52, amount: 1n };
      const batch = range(9).map((it) => ({ ...request, key: `${worker}-${round}-${it}` }));
      [await client.pay(request), ...(await client.payBatch(batch))].forEach((it) => ids.add(it.id));
      if (worker === 0 && round % 3 === 1) {
        doomed.shift()?.kill();
      }
    }
  };
  await Promise.all(range(32).map(work));
  assert.deepEqual([ids.size, await gain(50), await gain(51), await gain(52)], [2560, -1280n, -1280n, 2560n]);
});

test("a teller's own certificate is trusted only once it is named", async () => {
  kedge("key", "new", "custodian.key");
  kedge("teller", "init", "secure", "--key", "custodian.key", "--rows", "1", "--timeout", "120");
  const token = kedge("teller", "token", "read", "--config", "secure");
  const secure = { ...access, url: (await startTeller("--config", "secure")).url, token };
  assert.equal((await failure(errors.ReadFailed, new Teller(secure).account(0))).reason, "untrusted");
  const script = `import { Teller } from "kedge"; await new Teller(${JSON.stringify(secure)}).account(0);`;
  const env = { NODE_EXTRA_CA_CERTS: "secure/teller.pem" };
  execFileSync(process.execPath, ["--input-type=module", "--eval", script], { env });
});

test("a request's getters count as its fields", async () => {
  class Refund {
    amount = 200n;
    get key() {
      return "return/7";
    }
  }
  const sale = await teller.pay({ key: randomUUID(), from: 96, to: 97, amount: 1000n });
  await teller.refund(sale.id, new Refund());
  await teller.refund(sale.id, new Refund());
  const late = Object.assign(Object.create({ deadline: new Date(1000) }), { key: "late", from: 96, to: 97, amount: 1n });
  await failure(errors.Declined, teller.pay(late));
  assert.equal(await gain(97), 800n);
});

test("a call that its caller aborts leaves a teller that hangs, and nothing on the signal", async () => {
  const caller = new globalThis.AbortController();
  let hung = 0;
  const hang = async (signal) => {
    hung++;
    const aborted = once(signal, "abort");
    caller.abort();
    await aborted;
    throw signal.reason;
  };
  const send = (url, init) => (url.startsWith(access.url) ? fetch(url, init) : hang(init.signal));
  const client = new Teller({ ...access, url: ["http://hung.invalid", access.url], fetch: send });
  await failure(errors.ReadFailed, client.account(1, { signal: caller.signal }));
  await client.account(1);
  assert.deepEqual([hung, getEventListeners(caller.signal, "abort")], [1, []]);
});

test("an answer that keeps coming may outlast the wait of one attempt", async () => {
  const trickle = async (url, init) => {
    const text = await (await fetch(url, init)).text();
    const pieces = [...Array(12).fill(" "), text];
    const pull = async (body) => {
      await sleep(1000);
      init.signal.throwIfAborted();
      return pieces.length > 0 ? body.enqueue(Buffer.from(pieces.shift())) : body.close();
    };
    return new Response(new ReadableStream({ pull }));
  };
  const client = new Teller({ ...access, fetch: trickle });
  assert.equal((await client.account(98)).balance, BALANCE);
});

test("a teller that is not trusted is passed over", async () => {
  const cause = Object.assign(new Error("expired"), { code: "CERT_HAS_EXPIRED" });
  const send = (url, init) => (url.startsWith(access.url) ? fetch(url, init) : Promise.reject(new TypeError("", { cause })));
  const client = new Teller({ ...access, url: ["https://expired.invalid", access.url], fetch: send });
  assert.equal((await client.account(98)).balance, BALANCE);
});

/** A client that loses the first outcome of every write on its way back. */
function forgetful() {
  let wasLost = false;
  const lose = async (url, request) => {
    const response = await fetch(url, request);
    wasLost = !wasLost && request.method !== "GET" && [200, 402].includes(response.status);
    return wasLost ? Promise.reject(new TypeError(await response.text())) : response;
  };
  return new Teller({ ...access, fetch: lose });
}

async function open(name, funds = 0n, currency = "EUR") {
  await forgetful().openAccount({ name, currency }, { waitFor: "acknowledged" });
  const { issuer } = (await teller.currencies()).find((it) => it.code === currency);
  if (funds > 0n) {
    await teller.pay({ key: randomUUID(), from: issuer, to: `@${name}`, amount: funds, currency }, { waitFor: "credited" });
  }
  return `@${name}`;
}

const balances = (...accounts) => Promise.all(accounts.map(async (it) => (await teller.account(it)).balance));
const reason = async (kind, call) => (await failure(kind, call)).reason;

test("an account is opened, frozen, lent to, closed and rekeyed by its name", async () => {
  const [client, from, to] = [forgetful(), await open("bo+1@example.com", 10n), await open("store")];
  assert.equal(await reason(errors.Refused, client.openAccount({ name: "store" })), "name_taken");
  assert.ok((await client.updateAccount(from, { frozen: true, key: "é€ freeze" })).frozen);
  assert.equal(await reason(errors.Declined, client.pay({ key: randomUUID(), from, to, amount: 1n, currency: "EUR" })), "frozen");
  assert.equal((await client.find(from, "é€ freeze")).status, "done");
  await failure(errors.KeyReused, client.updateAccount(from, { frozen: false, key: "é€ freeze" }));
  await client.cancel(from, "late");
  await failure(errors.Cancelled, client.updateAccount(from, { closed: true, key: "late" }));

  assert.equal((await client.updateAccount(from, { frozen: false, limit: 100n })).available, 110n);
  await client.pay({ key: randomUUID(), from, to, amount: 70n, currency: "EUR" });
  assert.deepEqual(await balances(from, to), [-60n, 70n]);
  const digits = generateKeyPairSync("ed25519").publicKey.export({ format: "der", type: "spki" }).subarray(-32).toString("hex");
  await assert.rejects(client.updateAccount(to, { owner: digits }), /public:/);
  const owner = `public:${digits}`;
  const changed = await client.updateAccount(to, { closed: true, owner });
  assert.deepEqual([changed.closed, changed.owner], [true, owner]);
});

test("a hold ends once, and a leg is refunded no further than it goes", async () => {
  const [client, from, to, fees] = [forgetful(), await open("buyer", 100n), await open("seller"), await open("fees")];
  const place = (amount) => client.placeHold({ key: randomUUID(), from, to, amount, currency: "EUR", expiresInS: 600 });
  const [hold, other] = [await place(60n), await place(7n)];
  assert.equal(await reason(errors.Declined, place(34n)), "insufficient_funds");
  const first = await client.holds(from, { limit: 1 });
  const listed = [...first.holds, ...(await client.holds(from, { cursor: first.next })).holds];
  assert.deepEqual(listed.map((it) => it.id).sort(), [hold.id, other.id].sort());
  assert.equal((await client.release(other.id)).status, "released");

  for (const mistake of [{}, { amount: undefined }, { legs: undefined }, { amount: 5 }, { amount: 5n, key: " a" }]) {
    await failure(errors.InvalidArgument, client.capture(hold.id, { key: "mistaken", ...mistake }));
  }
  await failure(errors.InvalidArgument, client.capture(hold.id, { key: "own", amount: 5n }, { key: "misplaced" }));
  await failure(errors.Refused, client.capture(hold.id, { key: randomUUID(), amount: 5n, idempotencyKey: "misspelt" }));
  const paid = await client.capture(hold.id, { key: randomUUID(), legs: [{ to, amount: 45n }, { to: fees, amount: 5n }] });
  assert.equal((await client.hold(hold.id)).capture, paid.id);
  assert.equal(await reason(errors.Declined, client.capture(hold.id, { key: randomUUID(), amount: "all" })), "no_such_hold");

  assert.equal((await client.refund(paid.id, { key: randomUUID(), leg: 0, amount: 15n })).refundOf, paid.id);
  assert.equal(await reason(errors.Refused, client.refund(paid.id, { key: randomUUID(), leg: 0, amount: 31n })), "exceeds_refundable");
  await client.refund(paid.id, { key: randomUUID(), leg: 1, amount: "all" });
  assert.equal((await client.refunds(paid.id, { leg: 0 })).refundable, 30n);
  assert.deepEqual(await balances(from, to, fees), [70n, 30n, 0n]);
});

test("currencies are exchanged, swept, and followed from a cursor", async () => {
  const [client, stop, changes] = [forgetful(), new globalThis.AbortController(), []];
  const cursor = (await client.events({ cursor: "now" })).next;
  const sell = { from: await open("euros", 100n), to: await open("dealer:EUR"), amount: 40n, currency: "EUR" };
  const buy = { from: await open("dealer:USD", 500n, "USD"), to: await open("dollars", 0n, "USD"), amount: 44n, currency: "USD" };
  await client.exchange({ key: randomUUID(), sell, buy });
  const swept = await client.sweep({ key: randomUUID(), from: sell.from, to: sell.to, currency: "EUR" });
  assert.deepEqual(await balances(sell.from, sell.to, buy.from, buy.to), [0n, 100n, 456n, 44n]);

  for await (const page of client.follow({ cursor, limit: 3, signal: stop.signal })) {
    const mine = page.events.map((it) => it.data).filter((it) => it.account === swept.from && it.change);
    changes.push(...mine.map((it) => it.change));
    if (mine.some((it) => it.transfer === swept.id)) {
      stop.abort();
    }
  }
  assert.deepEqual(changes, [100n, -40n, -60n]);
  await failure(errors.ReadFailed, client.follow({ cursor: "nonsense" }).next());
});

test("a follower from now has its cursor once it is awaited, however slow its teller is", async () => {
  const client = faulty((...request) => sleep(500).then(() => fetch(...request)));
  const pages = await client.follow({ cursor: "now" });
  const paid = await teller.pay({ key: randomUUID(), from: 96, to: 98, amount: 1n });
  const start = (await pages.next()).value;
  assert.deepEqual(start.events, []);
  for (const reader of [pages, client.follow({ cursor: start.next })]) {
    assert.ok((await reader.next()).value.events.some((it) => it.data.transfer === paid.id));
  }
});

test("a follower from now that gets no cursor fails, whether it is awaited or read", async () => {
  const follow = () => new Teller({ ...access, token: "no-token" }).follow({ cursor: "now" });
  await failure(errors.ReadFailed, Promise.resolve(follow()));
  await failure(errors.ReadFailed, follow().next());
});
