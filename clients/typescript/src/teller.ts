import { randomUUID } from "node:crypto";

import type { Account, AccountPage, Currency, Hold, HoldPage, Refunds, StatementPage, Transfer } from "./answers.js";
import { Problem, readAccount, readAccounts, readBatch, readCurrencies, readHold, readHolds } from "./answers.js";
import { readMetadata, readRefunds, readStatement, readTransfer } from "./answers.js";
import { Attempts, type CallOptions, type Sending, type Tellers } from "./attempts.js";
import { BatchFailed, InvalidArgument, KedgeError, ReadFailed } from "./errors.js";
import { type EventOptions, type EventPage, type Following, follow, readEvents } from "./events.js";
import type { Reader } from "./json.js";
import { Outcome } from "./outcome.js";
import type { AccountRef, AccountRequest, AccountUpdate, CaptureRequest, ExchangeRequest } from "./requests.js";
import type { Adjustment, Asker, EntryRequest } from "./requests.js";
import type { HoldRequest, RefundRequest, SweepRequest, Terms, TransferRequest } from "./requests.js";
import { accountPath, accountText, checkName, encode, keyHeader, plain, segment, timestamp } from "./requests.js";
import { withoutAll, withoutUnset } from "./requests.js";
import { fetchWire, nodeWire } from "./wire.js";

const MAX_BATCH = 1000;

export type WaitFor = "acknowledged" | "final" | "credited" | "settled";

export interface TellerOptions {
  /** A teller's URL, or several to fail over between. */
  url: string | readonly string[];
  token: string;
  /** For how long a call retries. The default is 30,000. */
  timeoutMs?: number;
  /** In place of `node:http`, for a proxy, a dispatcher or tracing of your own. It is several times slower. */
  fetch?: typeof fetch;
}

export interface WriteOptions extends CallOptions {
  /** The default is `settled`: both credited and final. */
  waitFor?: WaitFor;
}

export interface PageOptions extends CallOptions {
  /** An earlier page's `next`. */
  cursor?: string;
  /** The most items, up to 1,000. The default is 100. */
  limit?: number;
}

export interface StatementOptions extends PageOptions {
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

  constructor({ url, token, timeoutMs = 30_000, fetch }: TellerOptions) {
    const urls = [url].flat();
    if (urls.length === 0 || !urls.every(isUrl)) {
      throw new InvalidArgument("a teller's URL is like https://pay.example.com:7200");
    }
    if (typeof token !== "string" || !/^[!-~]+$/.test(token.trim())) {
      throw new InvalidArgument("a token is one word, as `kedge teller token` prints it");
    }
    const headers = { Authorization: `Bearer ${token.trim()}`, "Content-Type": "application/json" };
    const bases = urls.map((it) => new URL(it).href.replace(/\/$/, ""));
    this.#tellers = { urls: bases, headers, wire: fetch ? fetchWire(fetch) : nodeWire(bases), timeoutMs, preferred: 0 };
  }

  /** Pays one payee or a split, or throws. */
  async pay(request: TransferRequest, options: WriteOptions = {}): Promise<Transfer> {
    const { key } = request;
    const outcome = new Outcome<Transfer>(checkName(key));
    await this.#payAll([{ outcome, json: encode({ ...plain(request), key }) }], options);
    return orThrow(outcome.ofWrite());
  }

  /**
   * Makes up to 1,000 independent payments, and throws `BatchFailed` unless all succeed. Sending the same
   * batch again is safe.
   */
  async payBatch(requests: readonly TransferRequest[], options: WriteOptions = {}): Promise<Transfer[]> {
    if (requests.length > MAX_BATCH) {
      throw new InvalidArgument(`a batch has up to ${MAX_BATCH} payments, not ${requests.length}`);
    }
    const items = requests.map((it) => ({ outcome: new Outcome<Transfer>(checkName(it.key)), json: encode(it) }));
    await this.#payAll(items, options);
    const results = items.map((it) => it.outcome.ofWrite());
    if (results.some((it) => it instanceof KedgeError)) {
      throw new BatchFailed(results);
    }
    return results.map(orThrow);
  }

  /** Pays all that `from` has, apart from what is held or lent. Of nothing, it has no legs. */
  async sweep(request: SweepRequest, options: WriteOptions = {}): Promise<Transfer> {
    return this.#write(readTransfer, "/v1/sweeps", request, options);
  }

  /** Runs steps in order, of which all happen or none. The key is that of the first step's account. */
  async entry(request: EntryRequest, options: WriteOptions = {}): Promise<Transfer> {
    return this.#write(readTransfer, "/v1/entries", request, options);
  }

  /** Makes two payments in two currencies. Both are debited, or neither. The key is that of `sell.from`. */
  async exchange(request: ExchangeRequest, options: WriteOptions = {}): Promise<Transfer> {
    return this.#write(readTransfer, "/v1/exchanges", request, options);
  }

  /** Pays back part of one leg, or all that is left of it. The key is that leg's payee's. */
  async refund(transfer: string, request: RefundRequest, options: WriteOptions = {}): Promise<Transfer> {
    return this.#write(readTransfer, `/v1/transfers/${segment(transfer)}/refunds`, withoutAll(request), options);
  }

  /** Sets money aside. A repeat gives the hold as it was first made. */
  async placeHold(request: HoldRequest, options: WriteOptions = {}): Promise<Hold> {
    return this.#write(readHold, "/v1/holds", request, options);
  }

  /** Pays a hold's payee `amount`, or pays `legs`. The payer gets the rest back, unless the hold is to `keep` it. */
  async capture(hold: string, request: CaptureRequest, options: WriteOptions = {}): Promise<Transfer> {
    return this.#write(readTransfer, `/v1/holds/${segment(hold)}/capture`, withoutAll(request), options);
  }

  /** Sets what a hold has, or how long it lasts. Its payee can only reduce either. */
  async adjust(hold: string, request: Adjustment & Partial<Terms>, options: WriteOptions = {}): Promise<Hold> {
    return this.#write(readHold, `/v1/holds/${segment(hold)}/adjust`, withKey(withoutUnset(request)), options);
  }

  /** Ends a hold by giving all of it back. */
  async release(hold: string, request: Asker & Partial<Terms> = {}, options: WriteOptions = {}): Promise<Hold> {
    return this.#write(readHold, `/v1/holds/${segment(hold)}/release`, withKey(request), options);
  }

  /** Opens the account `@name`, or gives the one that has the name. The name is its key. */
  async openAccount(request: AccountRequest, options: WriteOptions = {}): Promise<Account> {
    const outcome = new Outcome<Account>();
    await this.#attempt(outcome, readAccount, "/v1/accounts", { body: encode(request) }, options);
    return orThrow(outcome.ofWrite());
  }

  /** Freezes, closes or rekeys an account, or sets its overdraft limit: all of these or none. */
  async updateAccount(account: AccountRef, update: AccountUpdate, options: WriteOptions = {}): Promise<Account> {
    return this.#write(readAccount, accountPath(account), withKey(update), options, "PATCH");
  }

  /**
   * Returns once it is certain that `key` pays nobody. It throws `TooLate` if the key has paid.
   * For a call with `by`, give that account as `from`, and the `hold`.
   */
  async cancel(from: AccountRef, key: string, options: WriteOptions & { hold?: string } = {}): Promise<Transfer> {
    const { hold, ...rest } = options;
    const outcome = new Outcome<Transfer>(key);
    await this.#attempt(outcome, readTransfer, "/v1/keys/cancel", aboutKey(from, key, hold), rest);
    return orThrow(outcome.ofCancellation());
  }

  /** The key's outcome, whatever its status. After `undefined`, an attempt may still arrive. */
  async find(from: AccountRef, key: string, options: CallOptions & { hold?: string } = {}): Promise<Transfer | undefined> {
    const { hold, ...rest } = options;
    try {
      return await this.#read(readTransfer, "/v1/keys/read", rest, aboutKey(from, key, hold));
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
  async account(id: AccountRef, options: CallOptions = {}): Promise<Account> {
    return this.#read(readAccount, accountPath(id), options);
  }

  /** A page of an account's sub-accounts. */
  async subAccounts(parent: AccountRef, options: PageOptions = {}): Promise<AccountPage> {
    const query = toQuery({ parent: accountText(parent), from: options.cursor, limit: options.limit });
    return this.#read(readAccounts, `/v1/accounts?${query}`, options);
  }

  /** The metadata that an account was opened with. */
  async accountMetadata(id: AccountRef, options: CallOptions = {}): Promise<unknown> {
    return (await this.#read(readMetadata, `${accountPath(id)}/metadata`, options)).metadata;
  }

  /** A page of the account's statement. */
  async statement(id: AccountRef, options: StatementOptions = {}): Promise<StatementPage> {
    const { cursor, limit = 100, order = "asc", since, before } = options;
    const query = toQuery({ from: cursor, limit, order, since, before });
    return this.#read(readStatement, `${accountPath(id)}/statement?${query}`, options);
  }

  /** A hold as it stands, or how it ended. */
  async hold(id: string, options: CallOptions = {}): Promise<Hold> {
    return this.#read(readHold, `/v1/holds/${segment(id)}`, options);
  }

  /** A page of the account's holds that have not ended. */
  async holds(id: AccountRef, options: PageOptions = {}): Promise<HoldPage> {
    const query = toQuery({ from: options.cursor, limit: options.limit });
    return this.#read(readHolds, `${accountPath(id)}/holds?${query}`, options);
  }

  /** The refunds of one leg, and what is left of it. */
  async refunds(transfer: string, options: CallOptions & { leg?: number } = {}): Promise<Refunds> {
    return this.#read(readRefunds, `/v1/transfers/${segment(transfer)}/refunds?${toQuery({ leg: options.leg })}`, options);
  }

  /** Every currency. A call that names none means the first. */
  async currencies(options: CallOptions = {}): Promise<Currency[]> {
    return this.#read(readCurrencies, "/v1/currencies", options);
  }

  /** A page of the stream of final events. */
  async events(options: EventOptions = {}): Promise<EventPage> {
    const { cursor, buckets, limit = 1000 } = options;
    return this.#read(readEvents, `/v1/events?${toQuery({ from: cursor, buckets, limit })}`, options);
  }

  /**
   * Pages of `events` until `signal` aborts. It throws `ReadFailed` if no teller answers in time. From `"now"`, await it to know
   * that it has its cursor.
   */
  follow(options: EventOptions = {}): Following {
    return follow((it) => this.events(it), options);
  }

  /** Makes a write once under its key, or throws. */
  async #write<T extends Transfer | Hold | Account>(
    read: Reader<T>,
    path: string,
    terms: Terms,
    options: WriteOptions,
    method?: "PATCH",
  ): Promise<T> {
    const { key, ...request } = plain(terms);
    const outcome = new Outcome<T>(key);
    await this.#attempt(outcome, read, path, { body: encode(request), method, keyHeader: keyHeader(key) }, options);
    return orThrow(outcome.ofWrite());
  }

  /** Sends the same content until it has an outcome, or the time is up. */
  async #attempt<T extends Transfer | Hold | Account>(
    outcome: Outcome<T>,
    read: Reader<T>,
    path: string,
    sending: Sending,
    options: WriteOptions,
  ): Promise<void> {
    const attempts = this.#attemptsOfWrite(options);
    do {
      const members = [sending.body.slice(1, -1), waitFields(options, attempts)].filter(Boolean);
      outcome.note(await attempts.send(read, path, { ...sending, body: `{${members.join()}}` }));
    } while (outcome.retryAfterMs !== undefined && (await attempts.pause(outcome.retryAfterMs)));
  }

  #attemptsOfWrite(options: WriteOptions): Attempts {
    // Other libraries take the key as an option. To pass over one would make each retry a new payment.
    const stray = Object.keys(options).find((it) => !["waitFor", "timeoutMs", "signal"].includes(it));
    if (stray !== undefined) {
      throw new InvalidArgument(`${stray} is not an option; the key is a field of the request`);
    }
    return new Attempts(this.#tellers, options);
  }

  async #read<T>(read: Reader<T>, path: string, options: CallOptions, sending?: Sending): Promise<T> {
    const attempts = new Attempts(this.#tellers, options);
    for (;;) {
      const answer = await attempts.send(read, path, sending);
      if (!(answer instanceof Problem)) {
        return answer;
      }
      if (answer.retryAfterMs === undefined || !(await attempts.pause(answer.retryAfterMs))) {
        throw Object.assign(new ReadFailed(answer.reason, answer.detail), { cursor: answer.keptFrom });
      }
    }
  }

  /** Sends the payments, and then again those that have no outcome yet. */
  async #payAll(items: { outcome: Outcome<Transfer>; json: string }[], options: WriteOptions): Promise<void> {
    const attempts = this.#attemptsOfWrite(options);
    let due = items;
    while (due.length > 0) {
      const body = `{"transfers":[${due.map((it) => it.json).join()}],${waitFields(options, attempts)}}`;
      const answer = await attempts.send(readResults(due.length), "/v1/transfers/batch", { body });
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

function toQuery(parameters: Record<string, string | number | Date | undefined>): string {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) {
    if (value !== undefined) {
      query.set(name, typeof value === "object" ? timestamp(value) : String(value));
    }
  }
  return query.toString();
}

/** Only for a write that sets a state, and so does no more if a program makes it again. */
function withKey(request: Partial<Terms>): Terms {
  const { key = randomUUID(), ...rest } = plain(request);
  return { ...rest, key };
}

/** The key and its account go in the body, since a proxy may change a path. */
function aboutKey(from: AccountRef, key: string, hold: string | undefined): Sending {
  return { body: JSON.stringify({ account: accountText(from), key: checkName(key), hold }) };
}

function orThrow<T>(result: T | KedgeError): T {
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
