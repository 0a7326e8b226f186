/** A client for the Kedge payments ledger. It pays by idempotency key, through tellers. */

export type { Account, LegOutcome, StatementLine, StatementPage, Status, Transfer } from "./answers.js";
export type { CallOptions } from "./attempts.js";
export * from "./errors.js";
export type { AccountId, Leg, TransferRequest } from "./requests.js";
export { Teller } from "./teller.js";
export type { StatementOptions, TellerOptions, WaitFor, WriteOptions } from "./teller.js";
