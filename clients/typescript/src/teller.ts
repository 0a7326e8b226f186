import { randomUUID } from "node:crypto";

import type { Account, Reader, StatementPage, Transfer } from "./answers.js";
import { Problem, readAccount, readBatch, readStatement, readTransfer } from "./answers.js";
import { Attempts, type CallOptions, type Tellers } from "./attempts.js";
import { BatchFailed, InvalidArgument, KedgeError, ReadFailed } from "./errors.js";
import { Outcome } from "./outcome.js";
import { accountDigits, type AccountId, encode, segment, timestamp, type TransferRequest } from "./requests.js";

const MAX_BATCH = 1000;

export type WaitFor = "acknowledged" | "final" | "credited" | "settled";

export interface TellerOptions {
  /** A teller's URL, or several to fail over between. */
  url: string | readonly string[];
  token: string;
  /** For how long a call retries. The default is 30,000. */
  timeoutMs?: number;
  /** In place of the global one, for a dispatcher or tracing of your own. */
  fetch?: typeof fetch;
}

export interface WriteOptions extends CallOptions {
  /** The default is `settled`: both credited and final. */
  waitFor?: WaitFor;
}

export interface StatementOptions extends CallOptions {
  /** An earlier page's `next`. */
  cursor?: string;
  /** The most lines, up to 1,000. The default is 100. */
  limit?: number;
  /** The default is `asc`, oldest first. Give each page the same `order`, `since` and `before`. */
  order?: "asc" | "desc";
  /** Leaves out the lines before this time. */
  since?: Date;
  /** Leaves out the lines from this time on. */
  before?: Date;
}

/** Pays by idempotency key. Each call retries with the same key until it has an outcome or its time is up. */
export class Teller {
  readonly #tellers: Tellers;

  constructor({ url, token, timeoutMs = 30_000, fetch = globalThis.fetch }: TellerOptions) {
    const urls = [url].flat();
    if (urls.length === 0 || !urls.every(isUrl)) {
      throw new InvalidArgument("a teller's URL is like https://pay.example.com:7200");
    }
    if (typeof token !== "string" || !/^[!-~]+$/.test(token.trim())) {
      throw new InvalidArgument("a token is one word, as `kedge teller token` prints it");
    }
    const headers = { Authorization: `Bearer ${token.trim()}`, "Content-Type": "application/json" };
    const bases = urls.map((it) => new URL(it).href.replace(/\/$/, ""));
    this.#tellers = { urls: bases, headers, fetch, timeoutMs, preferred: 0 };
  }

  /** Pays one payee or a split, or throws. The error has the key, which this makes if none is given. */
  async pay(request: TransferRequest, options: WriteOptions = {}): Promise<Transfer> {
    const { key = randomUUID() } = request;
    const outcome = new Outcome(key);
    await this.#payAll([{ outcome, json: encode(request, key) }], options);
    return orThrow(outcome.ofPayment());
  }

  /**
   * Makes up to 1,000 independent payments, and throws `BatchFailed` unless all succeed. Each needs a key, so
   * that sending the same batch again is safe.
   */
  async payBatch(requests: readonly (TransferRequest & { key: string })[], options: WriteOptions = {}): Promise<Transfer[]> {
    if (requests.length > MAX_BATCH) {
      throw new InvalidArgument(`a batch has up to ${MAX_BATCH} payments, not ${requests.length}`);
    }
    const items = requests.map((it) => ({ outcome: new Outcome(it.key), json: encode(it, it.key) }));
    await this.#payAll(items, options);
    const results = items.map((it) => it.outcome.ofPayment());
    if (results.some((it) => it instanceof KedgeError)) {
      throw new BatchFailed(results);
    }
    return results.map(orThrow);
  }

  /** Returns once it is certain that `key` pays nobody. It throws `TooLate` if the key has paid. */
  async cancel(from: AccountId, key: string, options: WriteOptions = {}): Promise<Transfer> {
    const path = `${keyPath(from, key)}/cancel`;
    const attempts = new Attempts(this.#tellers, options);
    const outcome = new Outcome(key);
    do {
      outcome.note(await attempts.send(readTransfer, path, `{${waitFields(options, attempts)}}`));
    } while (outcome.retryAfterMs !== undefined && (await attempts.pause(outcome.retryAfterMs)));
    return orThrow(outcome.ofCancellation());
  }

  /** The key's outcome, whatever its status. After `undefined`, an attempt may still arrive. */
  async find(from: AccountId, key: string, options: CallOptions = {}): Promise<Transfer | undefined> {
    try {
      return await this.#read(readTransfer, keyPath(from, key), options);
    } catch (error) {
      if (error instanceof ReadFailed && error.reason === "not_found") {
        return undefined;
      }
      throw error;
    }
  }

  /** A transfer with its legs and metadata, whatever its status. */
  async transfer(id: string, options: CallOptions = {}): Promise<Transfer> {
    return this.#read(readTransfer, `/v1/transfers/${segment(id)}`, options);
  }

  /** An account as it stands. */
  async account(id: AccountId, options: CallOptions = {}): Promise<Account> {
    return this.#read(readAccount, `/v1/accounts/${accountDigits(id)}`, options);
  }

  /** A page of the account's statement. */
  async statement(id: AccountId, options: StatementOptions = {}): Promise<StatementPage> {
    const { cursor, limit = 100, order = "asc", since, before } = options;
    const query = new URLSearchParams({
      limit: String(limit),
      order,
      ...(cursor !== undefined && { from: cursor }),
      ...(since !== undefined && { since: timestamp(since) }),
      ...(before !== undefined && { before: timestamp(before) }),
    });
    return this.#read(readStatement, `/v1/accounts/${accountDigits(id)}/statement?${query.toString()}`, options);
  }

  async #read<T>(read: Reader<T>, path: string, options: CallOptions): Promise<T> {
    const attempts = new Attempts(this.#tellers, options);
    for (;;) {
      const answer = await attempts.send(read, path);
      if (!(answer instanceof Problem)) {
        return answer;
      }
      if (answer.retryAfterMs === undefined || !(await attempts.pause(answer.retryAfterMs))) {
        throw new ReadFailed(answer.reason, answer.detail);
      }
    }
  }

  /** Sends the payments, and then again those that have no outcome yet. */
  async #payAll(items: { outcome: Outcome; json: string }[], options: WriteOptions): Promise<void> {
    // Other libraries take the key as an option. To pass over one would make each retry a new payment.
    const stray = Object.keys(options).find((it) => !["waitFor", "timeoutMs", "signal"].includes(it));
    if (stray !== undefined) {
      throw new InvalidArgument(`${stray} is not an option; the key is a field of the payment`);
    }
    const attempts = new Attempts(this.#tellers, options);
    let due = items;
    while (due.length > 0) {
      const body = `{"transfers":[${due.map((it) => it.json).join()}],${waitFields(options, attempts)}}`;
      const answer = await attempts.send(readResults(due.length), "/v1/transfers/batch", body);
      const answers = answer instanceof Problem ? due.map(() => answer) : answer;
      answers.forEach((it, position) => due[position]?.outcome.note(it));
      due = due.filter((it) => it.outcome.retryAfterMs !== undefined);
      const pauseMs = Math.max(...due.map((it) => it.outcome.retryAfterMs ?? 0));
      if (due.length > 0 && !(await attempts.pause(pauseMs))) {
        return;
      }
    }
  }
}

function readResults(count: number): Reader<(Transfer | Problem)[]> {
  return (json) => {
    const results = readBatch(json);
    if (results.length !== count) {
      throw new TypeError("expected one result for each payment");
    }
    return results;
  };
}

function waitFields({ waitFor = "settled" }: WriteOptions, attempts: Attempts): string {
  return `"wait_for":${JSON.stringify(waitFor)},"timeout_ms":${attempts.waitMs()}`;
}

function keyPath(from: AccountId, key: string): string {
  return `/v1/accounts/${accountDigits(from)}/keys/${segment(key)}`;
}

function orThrow(result: Transfer | KedgeError): Transfer {
  if (result instanceof KedgeError) {
    throw result;
  }
  return result;
}

function isUrl(text: string): boolean {
  if (!URL.canParse(text)) {
    return false;
  }
  const url = new URL(text);
  const hasExtras = url.href !== url.origin + url.pathname || url.pathname.split("/").includes("v1");
  return ["http:", "https:"].includes(url.protocol) && !hasExtras;
}
