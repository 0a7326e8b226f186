/** What tellers answer. The schemas are in a teller's `/v1/openapi.json`. A reader throws on anything else. */

import { parse } from "lossless-json";

const STATUSES = ["credited", "in_flight", "returned", "partly_returned", "cancelled", "declined"] as const;
const LEG_STATUSES = ["credited", "in_flight", "returned", "declined"] as const;

export type Status = (typeof STATUSES)[number];

/** The outcome of a key. Only the status `credited` means that every payee has the money. */
export interface Transfer {
  id: string;
  status: Status;
  isFinal: boolean;
  /** Whether the key already had this outcome, perhaps from an earlier attempt of this call. */
  replayed: boolean;
  from: number;
  /** Why it was declined, such as `insufficient_funds`. */
  reason?: string;
  /** The position of the leg that had it declined. */
  leg?: number;
  /** Empty for a cancelled key, and in a read by key. */
  legs: LegOutcome[];
  /** An integer in it is a `bigint` only if a `number` cannot hold it. */
  metadata?: unknown;
}

/** One payee's part of a transfer, and where its money is. */
export interface LegOutcome {
  to: number;
  amount: bigint;
  reference?: string;
  status: (typeof LEG_STATUSES)[number];
}

/** An account as it stands. `available` is what it can spend. */
export interface Account {
  id: number;
  balance: bigint;
  available: bigint;
}

/** One movement of money, and the `balance` just after it. */
export interface StatementLine {
  /** `debit`, `credit` or `return`. More may be added. */
  kind: string;
  transfer: string;
  from: number;
  to: number;
  amount: bigint;
  reference?: string;
  balance: bigint;
  time: Date;
  isFinal: boolean;
}

/** A page of a statement. It can be short, or empty, and still have `more`. */
export interface StatementPage {
  lines: StatementLine[];
  broughtForward?: bigint;
  /** The cursor to go on from, now or at any later time. */
  next: string;
  more: boolean;
  beginsAtRestore: boolean;
}

export class Problem {
  constructor(
    readonly reason: string,
    readonly detail: string,
    readonly outcome: string,
    /** Absent if sending the request again will not help. */
    readonly retryAfterMs?: number,
    readonly transfer?: Transfer,
  ) {}
}

export type Reader<T> = (json: unknown) => T;

/** `JSON.parse` would round a 64-bit integer in metadata. */
export function parseJson(body: string): unknown {
  return parse(body, null, (digits) => {
    const isLongInteger = /^-?\d+$/.test(digits) && !Number.isSafeInteger(Number(digits));
    return isLongInteger ? BigInt(digits) : Number(digits);
  });
}

export function readTransfer(json: unknown): Transfer {
  const it = fields(json);
  return {
    id: text(it.id),
    status: oneOf(STATUSES, it.status),
    isFinal: flag(it.is_final),
    replayed: flag(it.replayed),
    from: accountId(it.from),
    reason: optional(text, it.reason),
    leg: optional(Number, it.leg),
    legs: list(readLeg, it.legs ?? []),
    metadata: it.metadata,
  };
}

export function readBatch(json: unknown): (Transfer | Problem)[] {
  const readResult = (it: unknown) => (fields(it).status === "error" ? readProblem(fields(it).error) : readTransfer(it));
  return list(readResult, fields(json).transfers);
}

export function readProblem(json: unknown): Problem {
  const it = fields(json);
  const retryAfterMs = optional(Number, it.retry_after_ms);
  const transfer = optional(readTransfer, it.transfer);
  return new Problem(text(it.reason), text(it.detail), text(it.outcome), retryAfterMs, transfer);
}

export function readAccount(json: unknown): Account {
  const it = fields(json);
  return { id: accountId(it.id), balance: amount(it.balance), available: amount(it.available) };
}

export function readStatement(json: unknown): StatementPage {
  const it = fields(json);
  return {
    lines: list(readLine, it.lines),
    broughtForward: optional(amount, it.brought_forward),
    next: text(it.next),
    more: flag(it.more),
    beginsAtRestore: flag(it.begins_at_restore),
  };
}

function readLeg(json: unknown): LegOutcome {
  const it = fields(json);
  return {
    to: accountId(it.to),
    amount: amount(it.amount),
    reference: optional(text, it.reference),
    status: oneOf(LEG_STATUSES, it.status),
  };
}

function readLine(json: unknown): StatementLine {
  const it = fields(json);
  return {
    kind: text(it.kind),
    transfer: text(it.transfer),
    from: accountId(it.from),
    to: accountId(it.to),
    amount: amount(it.amount),
    reference: optional(text, it.reference),
    balance: amount(it.balance),
    time: new Date(text(it.time)),
    isFinal: flag(it.is_final),
  };
}

function fields(json: unknown): Record<string, unknown> {
  return typeof json === "object" && json !== null ? (json as Record<string, unknown>) : expected("an object");
}

function list<T>(read: Reader<T>, json: unknown): T[] {
  return Array.isArray(json) ? json.map(read) : expected("an array");
}

function optional<T>(read: Reader<T>, json: unknown): T | undefined {
  return json === undefined || json === null ? undefined : read(json);
}

function oneOf<T extends string>(words: readonly T[], json: unknown): T {
  return words.find((word) => word === json) ?? expected(words.join(" or "));
}

function text(json: unknown): string {
  return typeof json === "string" ? json : expected("a string");
}

function flag(json: unknown): boolean {
  return typeof json === "boolean" ? json : expected("a boolean");
}

function amount(json: unknown): bigint {
  return BigInt(text(json));
}

function accountId(json: unknown): number {
  return Number(amount(json));
}

function expected(what: string): never {
  throw new TypeError(`expected ${what}`);
}
