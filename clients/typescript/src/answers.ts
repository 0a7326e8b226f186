/** What tellers answer. The schemas are in a teller's `/v1/openapi.json`. */

import { accountId, amount, fields, flag, list, oneOf, optional, text, time } from "./json.js";

const STATUSES = ["credited", "in_flight", "returned", "partly_returned", "cancelled", "declined", "done"] as const;
const LEG_STATUSES = ["credited", "in_flight", "returned", "declined"] as const;
const HOLD_STATUSES = ["held", "captured", "released", "expired"] as const;

export type Status = (typeof STATUSES)[number];

/** The outcome of a key. Only the status `credited` means that every payee has the money. */
export interface Transfer {
  id: string;
  status: Status;
  isFinal: boolean;
  /** Whether the key already had this outcome, perhaps from an earlier attempt of this call. */
  replayed: boolean;
  from: number;
  /** The call that used the key, such as `capture`. A plain transfer has none. */
  kind?: string;
  currency?: string;
  hold?: string;
  refundOf?: string;
  /** Whether it claims to be a refund, and history cannot show that it is one. */
  refundUnknown?: boolean;
  /** Why it was declined, such as `insufficient_funds`. */
  reason?: string;
  /** The position of the leg that had it declined. */
  leg?: number;
  /** The same for an entry: the position of the step. */
  step?: number;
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
  /** Only the legs of an exchange have their own payer and currency. */
  from?: number;
  currency?: string;
  /** In a split, the id that `refundOf`, statements and events give this leg. */
  legId?: string;
  /** In an entry, the position of the step that paid it. */
  step?: number;
  /** In an entry, the hold that it was captured from. */
  hold?: string;
}

/** An account as it stands. `available` is what it can spend, with its overdraft `limit`. */
export interface Account {
  id: number;
  /** Absent for the first currency, while that has no code. */
  currency?: string;
  /** It includes what is `held`, and is below zero in an overdraft. */
  balance: bigint;
  held: bigint;
  limit: bigint;
  available: bigint;
  /** What another account has lent to it. */
  lent?: bigint;
  /** The negative of its limit, if the ledger lends that. */
  min?: bigint;
  /** The most that payments may bring its balance to. */
  max?: bigint;
  /** Whether an entry that began in another bucket may debit it. */
  remoteDebits?: boolean;
  frozen: boolean;
  closed: boolean;
  /** Whether it is closed, and the leg of an exchange that had begun may still arrive. */
  closing?: boolean;
  /** For a till, the account whose money it keeps. */
  tillOf?: number;
  /** A sub-account has a `parent`, and its label as `name`. */
  parent?: number;
  name?: string;
  owner: string;
  replayed?: boolean;
}

/** Sub-accounts, by label. With `more`, go on from the cursor `next`. */
export interface AccountPage {
  accounts: Account[];
  next?: string;
  more: boolean;
}

/** A kind of money. The first is `XXX`, with 0 decimals, until the operator names it. */
export interface Currency {
  code: string;
  decimals: number;
  issuer: number;
  isFirst: boolean;
}

/** Money that is set aside, or was. */
export interface Hold {
  id: string;
  status: (typeof HOLD_STATUSES)[number];
  from: number;
  to?: number;
  amount: bigint;
  currency?: string;
  expiresAt?: Date;
  endedAt?: Date;
  captured?: bigint;
  /** The id of the transfer that it ended in. */
  capture?: string;
  /** Every transfer that has paid from it, oldest first. */
  captures?: string[];
  reference?: string;
  metadata?: unknown;
  /** Whether the request that placed it could not be read, so that its terms may be missing. */
  isPartial?: boolean;
  isFinal?: boolean;
  replayed?: boolean;
}

/** Holds that have not ended. With `more`, go on from the cursor `next`. */
export interface HoldPage {
  holds: Hold[];
  next?: string;
  more: boolean;
}

/** The refunds of one leg, with any that were declined. `refundable` is what is left of it. */
export interface Refunds {
  refunds: Transfer[];
  refunded: bigint;
  refundable: bigint;
  currency?: string;
}

/** One movement of money, and the `balance` just after it. */
export interface StatementLine {
  /** Such as `debit`, `credit`, `return`, `hold` or `release`. More may be added. */
  kind: string;
  /** Only an `issue` has none. */
  transfer?: string;
  legId?: string;
  from: number;
  to: number;
  amount: bigint;
  reference?: string;
  balance?: bigint;
  /** In place of `balance` on a page that reaches back to an overdraft. It includes the loan. */
  funds?: bigint;
  time: Date;
  isFinal: boolean;
}

/** A page of a statement. It can be short, or empty, and still have `more`. */
export interface StatementPage {
  lines: StatementLine[];
  currency?: string;
  broughtForward?: bigint;
  fundsBroughtForward?: bigint;
  /** The cursor to go on from, now or at any later time. */
  next: string;
  more: boolean;
  beginsAtRestore: boolean;
  /** Only with `before`: whether the period will never gain a line. */
  isClosed?: boolean;
}

export class Problem {
  constructor(
    readonly reason: string,
    readonly detail: string,
    readonly outcome: string,
    /** Absent if sending the request again will not help. */
    readonly retryAfterMs?: number,
    readonly transfer?: Transfer,
    /** Where what is left of a pruned statement begins. */
    readonly keptFrom?: string,
    readonly effect?: string,
  ) {}
}

export function readTransfer(json: unknown): Transfer {
  const it = fields(json);
  return {
    id: text(it.id),
    status: oneOf(STATUSES, it.status),
    isFinal: flag(it.is_final),
    replayed: flag(it.replayed),
    from: accountId(it.from),
    kind: optional(text, it.kind),
    currency: optional(text, it.currency),
    hold: optional(text, it.hold),
    refundOf: optional(text, it.refund_of),
    refundUnknown: optional(flag, it.refund_unknown),
    reason: optional(text, it.reason),
    leg: optional(Number, it.leg),
    step: optional(Number, it.step),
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
  const keptFrom = optional(text, it.from);
  const effect = optional(text, it.effect);
  return new Problem(text(it.reason), text(it.detail), text(it.outcome), retryAfterMs, transfer, keptFrom, effect);
}

export function readAccount(json: unknown): Account {
  const it = fields(json);
  return {
    id: accountId(it.id),
    currency: optional(text, it.currency),
    balance: amount(it.balance),
    held: amount(it.held),
    limit: amount(it.limit),
    available: amount(it.available),
    lent: optional(amount, it.lent),
    min: optional(amount, it.min),
    max: optional(amount, it.max),
    remoteDebits: optional(flag, it.remote_debits),
    frozen: flag(it.frozen),
    closed: flag(it.closed),
    closing: optional(flag, it.closing),
    tillOf: optional(accountId, it.till_of),
    parent: optional(accountId, it.parent),
    name: optional(text, it.name),
    owner: text(it.owner),
    replayed: optional(flag, it.replayed),
  };
}

export function readMetadata(json: unknown): { metadata?: unknown } {
  return { metadata: fields(json).metadata };
}

export function readCurrencies(json: unknown): Currency[] {
  return list(fields, fields(json).currencies).map((it) => ({
    code: text(it.code),
    decimals: Number(it.decimals),
    issuer: accountId(it.issuer),
    isFirst: flag(it.is_first),
  }));
}

export function readHold(json: unknown): Hold {
  const it = fields(json);
  return {
    id: text(it.id),
    status: oneOf(HOLD_STATUSES, it.status),
    from: accountId(it.from),
    to: optional(accountId, it.to),
    amount: amount(it.amount),
    currency: optional(text, it.currency),
    expiresAt: optional(time, it.expires_at),
    endedAt: optional(time, it.ended_at),
    captured: optional(amount, it.captured),
    capture: optional(text, it.capture),
    captures: optional((all) => list(text, all), it.captures),
    reference: optional(text, it.reference),
    metadata: it.metadata,
    isPartial: optional(flag, it.is_partial),
    isFinal: optional(flag, it.is_final),
    replayed: optional(flag, it.replayed),
  };
}

export function readAccounts(json: unknown): AccountPage {
  const it = fields(json);
  return { accounts: list(readAccount, it.accounts), next: optional(text, it.next), more: flag(it.more) };
}

export function readHolds(json: unknown): HoldPage {
  const it = fields(json);
  return { holds: list(readHold, it.holds), next: optional(text, it.next), more: flag(it.more) };
}

export function readRefunds(json: unknown): Refunds {
  const it = fields(json);
  return {
    refunds: list(readTransfer, it.refunds),
    refunded: amount(it.refunded),
    refundable: amount(it.refundable),
    currency: optional(text, it.currency),
  };
}

export function readStatement(json: unknown): StatementPage {
  const it = fields(json);
  return {
    lines: list(readLine, it.lines),
    currency: optional(text, it.currency),
    broughtForward: optional(amount, it.brought_forward),
    fundsBroughtForward: optional(amount, it.funds_brought_forward),
    next: text(it.next),
    more: flag(it.more),
    beginsAtRestore: flag(it.begins_at_restore),
    isClosed: optional(flag, it.is_closed),
  };
}

function readLeg(json: unknown): LegOutcome {
  const it = fields(json);
  return {
    to: accountId(it.to),
    amount: amount(it.amount),
    reference: optional(text, it.reference),
    status: oneOf(LEG_STATUSES, it.status),
    ...(it.from !== undefined && { from: accountId(it.from), currency: optional(text, it.currency) }),
    ...(it.leg_id !== undefined && { legId: text(it.leg_id) }),
    ...(it.step !== undefined && { step: Number(it.step) }),
    ...(it.hold !== undefined && { hold: text(it.hold) }),
  };
}

function readLine(json: unknown): StatementLine {
  const it = fields(json);
  return {
    kind: text(it.kind),
    transfer: optional(text, it.transfer),
    legId: optional(text, it.leg_id),
    from: accountId(it.from),
    to: accountId(it.to),
    amount: amount(it.amount),
    reference: optional(text, it.reference),
    balance: optional(amount, it.balance),
    funds: optional(amount, it.funds),
    time: time(it.time),
    isFinal: flag(it.is_final),
  };
}
