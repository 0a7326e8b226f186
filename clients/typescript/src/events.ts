/** The stream of final events. */

import type { CallOptions } from "./attempts.js";
import { accountId, amount, fields, flag, list, optional, text, time } from "./json.js";

export interface EventOptions extends CallOptions {
  /** An event's `id`, a page's `next`, a time, or `"now"`. The default is the beginning. */
  cursor?: string | Date;
  /** A share of the accounts, such as `"0-1023"`. */
  buckets?: string;
  /** The most events in a page, up to 10,000. The default is 1,000. */
  limit?: number;
}

/** Something final that happened to one account. Its `id` is also the cursor after it. */
export interface Event {
  id: string;
  /** Such as `transfer.credited`. More may be added. */
  type: string;
  timestamp: Date;
  data: EventData;
}

/** What happened to `account`. The event's type decides which other fields it has. */
export interface EventData {
  account: number;
  anchoredHeight: number;
  /** What it added to the money that the account can spend. */
  change?: bigint;
  currency?: string;
  transfer?: string;
  leg?: number;
  from?: number;
  to?: number;
  amount?: bigint;
  reference?: string;
  reason?: string;
  hold?: string;
  /** The id that `refundOf` and statements give this leg. */
  legId?: string;
  refundOf?: string;
  refundUnknown?: boolean;
  expiresAt?: Date;
  owner?: string;
  limit?: bigint;
  metadata?: unknown;
}

/** Events in order. Save `next` with your own changes, and go on from it at any later time. */
export interface EventPage {
  events: Event[];
  next: string;
  more: boolean;
  /** The ledger's time. Only a page from `"now"` has it. */
  time?: Date;
}

export function readEvents(json: unknown): EventPage {
  const it = fields(json);
  return { events: list(readEvent, it.events), next: text(it.next), more: flag(it.more), time: optional(time, it.time) };
}

function readEvent(json: unknown): Event {
  const it = fields(json);
  return { id: text(it.id), type: text(it.type), timestamp: time(it.timestamp), data: readData(it.data) };
}

function readData(json: unknown): EventData {
  const it = fields(json);
  return {
    account: accountId(it.account),
    anchoredHeight: Number(it.anchored_height),
    change: optional(amount, it.change),
    currency: optional(text, it.currency),
    transfer: optional(text, it.transfer),
    leg: optional(Number, it.leg),
    from: optional(accountId, it.from),
    to: optional(accountId, it.to),
    amount: optional(amount, it.amount),
    reference: optional(text, it.reference),
    reason: optional(text, it.reason),
    hold: optional(text, it.hold),
    legId: optional(text, it.leg_id),
    refundOf: optional(text, it.refund_of),
    refundUnknown: optional(flag, it.refund_unknown),
    expiresAt: optional(time, it.expires_at),
    owner: optional(text, it.owner),
    limit: optional(amount, it.limit),
    metadata: it.metadata,
  };
}
