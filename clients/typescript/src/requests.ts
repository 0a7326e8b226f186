/** What callers ask for, and its JSON. The teller checks the values, and this their types. */

import { stringify } from "lossless-json";

import { InvalidArgument } from "./errors.js";

/** An account's number, which is below 2^40, or `@` and its name. A sub-account is also `parent~label`. */
export type AccountRef = number | bigint | `@${string}` | `${number}~${string}`;

/** One payee's part of a transfer. */
export interface Leg {
  to: AccountRef;
  /** In minor units, such as cents. */
  amount: bigint;
  /** Shown on both statements: up to 16 bytes of text, 32 hexadecimal digits, or a UUID. */
  reference?: string;
}

/** What every write can have. */
export interface Terms {
  /** The payer uses each key once. Make it from your own record, so that a process that takes over sends the same. */
  key: string;
  /** Any JSON of up to 1,024 bytes, whose numbers are integers. */
  metadata?: unknown;
  /** After this time by the shard's clock, the write is declined. A retry must repeat it. */
  deadline?: Date;
}

export interface Source {
  from: AccountRef;
  /** The default is the ledger's first currency. */
  currency?: string;
}

/** A payment to one payee, or a split of up to 64 `legs` whose debits happen all or none. */
export type TransferRequest = Source & (Leg | { legs: readonly Leg[] }) & Terms;

export type SweepRequest = Source & Omit<Leg, "amount"> & Terms;

/** The customer pays `sell`, and the dealer pays `buy`. */
export type ExchangeRequest = Record<"sell" | "buy", Source & Leg> & Terms;

/** The hold is released after `expiresInS` seconds, which by default is seven days. */
export type HoldRequest = Source & Leg & { expiresInS?: number } & Terms;

/** Only the word means everything, so that an amount that is undefined by mistake is refused. */
export interface Part {
  amount: bigint | "all";
  reference?: string;
}

/** With `by`, the hold's payee makes the call, and the token need cover only that account. */
export interface Asker {
  by?: AccountRef;
}

/** With `keep`, the rest stays in the hold. */
export type CaptureRequest = (Part | { legs: readonly Leg[] }) & { keep?: boolean } & Asker & Terms;

/** What a hold is to have, or how long it is to last from now. Zero releases it. */
export interface Adjustment extends Asker {
  amount?: bigint;
  expiresInS?: number;
}

/** With `force`, a payment passes its payer's limit and a freeze, on the ledger's credit. */
export interface Forced {
  force?: boolean;
}

export interface Settings {
  /** The least that its own payments may bring the balance to, on the ledger's credit. */
  min?: bigint;
  /** The most that payments may bring the balance to, or `null` for no ceiling. */
  max?: bigint | null;
  /** Whether an entry that began in another bucket may debit the account. */
  remoteDebits?: boolean;
}

/** One step of an entry. `less` lists earlier steps, from 0, whose results are subtracted from the amount. */
export type Step =
  | (Source & Omit<Leg, "amount"> & (({ amount: bigint } & Forced) | { upTo: bigint | "all" }) & { less?: readonly number[] })
  | { check: AccountRef; atLeast?: bigint; atMost?: bigint }
  | ({ hold: AccountRef; currency?: string; expiresInS?: number } & Leg)
  | ({ capture: string; to?: AccountRef; keep?: boolean } & Part & Asker)
  | ({ adjust: string } & Adjustment)
  | ({ update: AccountRef } & ({ frozen: boolean } | { closed: boolean } | { owner: string } | Settings));

/** Payers beyond the first bucket must have `remoteDebits`, and such an entry only pays and checks. */
export type EntryRequest = { steps: readonly Step[] } & Terms;

/** A transfer with several legs needs the position of one, from 0. */
export type RefundRequest = Part & { leg?: number } & Forced & Terms;

export interface AccountRequest extends Pick<Settings, "remoteDebits"> {
  name: string;
  /** With this it is a sub-account, and `name` is its label. */
  parent?: AccountRef;
  currency?: string;
  /** A public key in hexadecimal. The default is the custodian's. */
  owner?: string;
  metadata?: unknown;
}

export interface AccountUpdate extends Settings, Partial<Terms> {
  frozen?: boolean;
  closed?: boolean;
  owner?: string;
  /** How far it may overdraw. */
  limit?: bigint;
  /** Who lends or is repaid, in place of the float or of whoever history shows to be owed. */
  lender?: AccountRef;
  /** Has the ledger take over a funded line of this size, and repay `lender`. */
  lent?: bigint;
}

/** Every field of the requests above. */
const FIELDS = [
  "key metadata deadline from currency to amount reference legs sell buy expiresInS leg name owner frozen closed limit lender",
  "parent keep by steps upTo less check atLeast atMost hold capture adjust update min max lent force remoteDebits",
].flatMap((names) => names.split(" "));

/** It is encoded once, so that every attempt has the same content. */
export function encode(request: object): string {
  return stringify(encodeFields(request), checkNumber) ?? "";
}

/** A copy that also has what `request` inherits, such as a class's getters. Spreading would drop those. */
export function plain<T extends object>(request: T): T {
  const names = [...Object.keys(request), ...FIELDS.filter((name) => name in request)];
  return Object.fromEntries(names.map((name) => [name, Reflect.get(request, name)])) as T;
}

/** Takes out an amount that means everything. */
export function withoutAll(request: CaptureRequest | RefundRequest): Terms {
  if ("legs" in request && Array.isArray(request.legs)) {
    return request;
  }
  const { amount, ...rest } = plain(request) as Part & Terms;
  return amount === "all" ? rest : Object.assign(rest, { amount });
}

/** Takes out an adjustment's amount if it has none. Any other amount that is undefined is a mistake. */
export function withoutUnset<T extends Adjustment>(request: T): Omit<T, "amount"> {
  const { amount, ...rest } = plain(request);
  return amount === undefined ? rest : Object.assign(rest, { amount });
}

function tidy(step: object): object {
  if ("capture" in step) {
    return withoutAll(step as unknown as CaptureRequest);
  }
  return "adjust" in step ? withoutUnset(step as Adjustment) : step;
}

export function accountPath(account: AccountRef): string {
  return `/v1/accounts/${segment(accountText(account))}`;
}

/** `fetch` trims a header, and takes its bytes as Latin-1. */
export function keyHeader(key: string): string {
  if (/^ | $|\p{Cc}|\p{Cs}/u.test(checkName(key))) {
    throw new InvalidArgument(`a key has no control character, or space at an end, as ${JSON.stringify(key)} has`);
  }
  return Buffer.from(key).toString("latin1");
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

/** Fields that it does not know are sent on, so that the teller refuses a misspelt `key` or `deadline`. */
function encodeFields(request: object): object {
  return Object.fromEntries(Object.entries(plain(request)).map(([name, value]) => encodeField(name, value)));
}

function encodeField(name: string, value: unknown): [string, unknown] {
  switch (name) {
    case "from":
    case "to":
    case "check":
    case "hold":
    case "update":
      return [name, accountText(value)];
    case "amount":
      return [name, amountText(value)];
    case "lender":
    case "parent":
    case "by":
      return [name, value === undefined ? value : accountText(value)];
    case "limit":
    case "min":
    case "lent":
      return [name, value === undefined ? value : amountText(value)];
    case "max":
      return [name, value === undefined || value === null ? value : amountText(value)];
    case "remoteDebits":
      return ["remote_debits", value];
    case "deadline":
      return [name, value === undefined ? value : timestamp(value as Date)];
    case "legs":
      return [name, (value as object[] | undefined)?.map(encodeFields)];
    case "steps":
      return [name, (value as object[]).map((step) => encodeFields(tidy(step)))];
    case "upTo":
      return ["up_to", value === "all" ? value : amountText(value)];
    case "atLeast":
      return ["at_least", value === undefined ? value : amountText(value)];
    case "atMost":
      return ["at_most", value === undefined ? value : amountText(value)];
    case "sell":
    case "buy":
      return [name, encodeFields(value as object)];
    case "expiresInS":
      return ["expires_in_s", value];
    default:
      return [name, value];
  }
}

/** Digits in a string may be a customer's name, and as a number they would pay a stranger. */
export function accountText(account: unknown): string {
  const isName = typeof account === "string" && (account.startsWith("@") || account.includes("~"));
  if (!isName && typeof account !== "bigint" && !Number.isSafeInteger(account)) {
    throw new InvalidArgument(`an account is an integer, or "@" and a name, not the ${typeof account} ${String(account)}`);
  }
  return String(account);
}

function amountText(amount: unknown): string {
  if (typeof amount !== "bigint") {
    throw new InvalidArgument(`an amount is a bigint of minor units, such as 250n, not ${String(amount)}`);
  }
  return String(amount);
}

/** A key or an id. URLs drop the segments `.` and `..`, so those could not be read back. */
export function checkName(name: unknown): string {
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
