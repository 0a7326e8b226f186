/** What callers ask for, and its JSON. The teller checks the values, and this their types. */

import { stringify } from "lossless-json";

import { InvalidArgument } from "./errors.js";

/** An account's number. It is below 2^40, so a `number` holds it exactly. */
export type AccountId = number | bigint;

/** One payee's part of a transfer. */
export interface Leg {
  to: AccountId;
  /** In minor units, such as cents. */
  amount: bigint;
  /** Shown on both statements: up to 16 bytes of text, 32 hexadecimal digits, or a UUID. */
  reference?: string;
}

/** A payment to one payee, or a split of up to 64 `legs` whose debits happen all or none. */
export type TransferRequest = (Leg | { legs: readonly Leg[] }) & {
  from: AccountId;
  /** The payer pays each key once. With none, each call is a payment of its own. */
  key?: string;
  /** Any JSON of up to 1,024 bytes, whose numbers are integers. */
  metadata?: unknown;
  /** After this time by the shard's clock, the transfer is declined. A retry must repeat it. */
  deadline?: Date;
};

/** An item of a batch. It is encoded once, so that every attempt has the same content. */
export function encode(request: TransferRequest, key: string): string {
  // Other fields are sent on, so that the teller refuses a misspelt `key` or `deadline`.
  const fields = {
    ...("legs" in request ? { ...request, legs: request.legs.map(encodeLeg) } : encodeLeg(request)),
    key: checkName(key),
    from: accountDigits(request.from),
    deadline: request.deadline === undefined ? undefined : timestamp(request.deadline),
  };
  return stringify(fields, checkNumber) ?? "";
}

export function accountDigits(account: AccountId): string {
  if (typeof account !== "bigint" && !Number.isSafeInteger(account)) {
    throw new InvalidArgument(`an account is an integer, not the ${typeof account} ${account}`);
  }
  return String(account);
}

export function timestamp(time: Date): string {
  if (!(time instanceof Date) || Number.isNaN(time.getTime())) {
    throw new InvalidArgument(`${String(time)} is not a valid Date`);
  }
  return time.toISOString();
}

export function segment(name: string): string {
  return encodeURIComponent(checkName(name));
}

function encodeLeg(leg: Leg): object {
  if (typeof leg.amount !== "bigint") {
    throw new InvalidArgument(`an amount is a bigint of minor units, such as 250n, not ${String(leg.amount)}`);
  }
  return { ...leg, to: accountDigits(leg.to), amount: String(leg.amount) };
}

/** A key or an id. URLs drop the segments `.` and `..`, so those could not be read back. */
function checkName(name: unknown): string {
  if (typeof name !== "string" || ["", ".", ".."].includes(name)) {
    throw new InvalidArgument(`a key or an id is a string other than "", "." and "..", not ${String(name)}`);
  }
  return name;
}

/** JSON would turn NaN into null, and a long `number` is rounded already. */
function checkNumber(name: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isSafeInteger(value)) {
    throw new InvalidArgument(`${name} is ${value}, which is no exact integer; use a bigint or a string`);
  }
  return value;
}
