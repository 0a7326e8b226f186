/** A client for the Kedge payments ledger. It pays by idempotency key, through tellers. */

export type { Account, AccountPage, Currency, Hold, HoldPage, LegOutcome, Refunds } from "./answers.js";
export type { StatementLine, StatementPage, Status, Transfer } from "./answers.js";
export type { CallOptions } from "./attempts.js";
export * from "./errors.js";
export type { Event, EventData, EventOptions, EventPage, Following } from "./events.js";
export type { AccountRef, AccountRequest, AccountUpdate, CaptureRequest, ExchangeRequest } from "./requests.js";
export type { Adjustment, Asker, EntryRequest, Step } from "./requests.js";
export type { HoldRequest, Leg, RefundRequest, SweepRequest, Terms, TransferRequest } from "./requests.js";
export { Teller } from "./teller.js";
export type { PageOptions, StatementOptions, TellerOptions, WaitFor, WriteOptions } from "./teller.js";
