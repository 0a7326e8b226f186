/** The installed package against real tellers. Even accounts live on shard 0. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import process from "node:process";
import { after, before, test } from "node:test";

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

  await teller.pay({ from: 10, to: 11, amount: 1n });
  await teller.pay({ from: 10, to: 11, amount: 1n });
  const balances = [];
  for (let page = { more: true }; page.more; ) {
    page = await teller.statement(11, { cursor: page.next, limit: 2 });
    balances.push(...page.lines.map((line) => line.balance - BALANCE - amount));
  }
  assert.deepEqual(balances, [0n, 1n, 2n]);
  assert.equal((await teller.statement(11, { order: "desc", before: deadline })).lines[0].amount, 1n);
  assert.deepEqual((await teller.statement(11, { since: deadline })).lines, []);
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
  await failure(errors.Refused, stranger.pay({ from: 20, to: 21, amount: 1n }));
  await failure(errors.Unknown, stranger.cancel(20, "d"));
  await failure(errors.ReadFailed, stranger.find(20, "d"));

  const batch = [7n, BALANCE].map((amount) => ({ key: `batch-${amount}`, from: 20, to: 21, amount }));
  const { results } = await failure(errors.BatchFailed, teller.payBatch(batch));
  assert.deepEqual([results[0].status, results[1].constructor], ["credited", errors.Declined]);
  assert.equal(await gain(20), -12n);
});

test("a mistaken argument pays nothing", async () => {
  const good = { from: 30, to: 31, amount: 1n };
  const mistakes = [{ amount: 1 }, { amount: "1" }, { to: 1.5 }, { from: false }, { key: "" }, { key: ".." }];
  for (const mistake of [...mistakes, { key: null }, { key: 7 }, { deadline: new Date(NaN) }, { metadata: [NaN] }]) {
    await failure(errors.InvalidArgument, teller.pay({ ...good, ...mistake }));
  }
  await failure(errors.InvalidArgument, teller.pay(good, { idempotencyKey: "a" }));
  await failure(errors.Refused, teller.pay({ ...good, idempotencyKey: "a" }));
  await failure(errors.Refused, teller.pay({ ...good, legs: [{ to: 32, amount: 1n }] }));
  await failure(errors.InvalidArgument, teller.payBatch([good]));
  await failure(errors.InvalidArgument, teller.payBatch(range(1001).map((it) => ({ ...good, key: `k${it}` }))));
  for (const mistake of [{ url: "localhost:7200" }, { url: `${access.url}/v1` }, { url: [] }, { token: undefined }]) {
    assert.throws(() => new Teller({ ...access, ...mistake }), errors.InvalidArgument);
  }
  assert.equal(await gain(30), 0n);
});

test("lost and garbled answers are retried with the same key", async () => {
  const page = () => new Response("<h1>Bad gateway</h1>", { status: 502 });
  const short = () => Response.json({ transfers: [] });
  const paid = await faulty(loseAnswer, page, short).pay({ from: 40, to: 41, amount: 5n });
  assert.deepEqual([paid.status, await gain(41)], ["credited", 5n]);
});

test("a refusal after a lost answer is unknown, and the error's key settles it", async () => {
  const request = { from: 42, to: 43, amount: 5n };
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
      const request = { from: 50 + (worker % 2), to: 52, amount: 1n };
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
  assert.equal((await failure(errors.ReadFailed, new Teller(secure).account(60))).reason, "untrusted");
  const script = `import { Teller } from "kedge"; await new Teller(${JSON.stringify(secure)}).account(60);`;
  const env = { NODE_EXTRA_CA_CERTS: "secure/teller.pem" };
  execFileSync(process.execPath, ["--input-type=module", "--eval", script], { env });
});
