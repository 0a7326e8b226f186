/** The stream of final events. */

import { setTimeout as sleep } from "node:timers/promises";

import type { CallOptions } from "./attempts.js";
import { accountId, amount, fields, flag, list, optional, text, time } from "./json.js";

const POLL_MS = 100;
/** A follower gets an empty page after so long, so that its saved cursor outruns pruning. */
const MAX_SILENCE_MS = 5000;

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
  /** In an entry, the position of the step that did it, or that was declined. */
  step?: number;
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
  /** The new ceiling, or `null` if it was taken away. */
  max?: bigint | null;
  remoteDebits?: boolean;
  metadata?: unknown;
}

/** Events in order. Save `next` with your own changes, and go on from it at any later time. */
export interface EventPage {
  events: Event[];
  next: string;
  more: boolean;
}

type Pages = AsyncGenerator<EventPage, void>;

/** Pages of events. Awaiting it waits until its start is a cursor, and gives the same pages. */
export type Following = Pages & PromiseLike<Pages>;

/** Follows the pages that `read` gives. A start from `"now"` asks for its cursor at once. */
export function follow(read: (options: EventOptions) => Promise<EventPage>, options: EventOptions): Following {
  const pageAfter = (cursor: EventOptions["cursor"]) =>
    read({ ...options, cursor }).catch((error: unknown) => {
      if (!options.signal?.aborted) {
        throw error;
      }
      return undefined;
    });
  const start = options.cursor === "now" ? pageAfter("now") : Promise.resolve(undefined);
  // Its failure goes to whoever awaits or iterates, however much later that is.
  start.catch(() => undefined);

  async function* generate(): Pages {
    const first = await start;
    if (first) {
      yield first;
    }
    let [cursor, silenceEnd] = [first?.next ?? options.cursor, performance.now() + MAX_SILENCE_MS];
    while (!options.signal?.aborted) {
      const page = await pageAfter(cursor);
      if (!page) {
        return;
      }
      cursor = page.next;
      if (page.events.length > 0 || performance.now() >= silenceEnd) {
        yield page;
        silenceEnd = performance.now() + MAX_SILENCE_MS;
      } else if (!page.more) {
        await sleep(POLL_MS);
      }
    }
  }
  const pages = generate();
  const started = () => start.then(() => pages);
  // A promise cannot give something that has `then`, so this is a second generator over the same pages.
  const following = (async function* () {
    yield* pages;
  })();
  const then: PromiseLike<Pages>["then"] = (onStart, onFailure) => started().then(onStart, onFailure);
  return Object.assign(following, { then });
}

export function readEvents(json: unknown): EventPage {
  const it = fields(json);
  return { events: list(readEvent, it.events), next: text(it.next), more: flag(it.more) };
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
    step: optional(Number, it.step),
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
    max: it.max === null ? null : optional(amount, it.max),
    remoteDebits: optional(flag, it.remote_debits),
    metadata: it.metadata,
  };
}
