/** The attempts of one call: where each goes, how long it may take, and when to give up. */

import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { Problem, readProblem, readTransfer } from "./answers.js";
import { InvalidArgument } from "./errors.js";
import { parseJson, type Reader } from "./json.js";
import type { Exchange, Wire } from "./wire.js";

/** The longest that one teller is asked to wait, so that one that hangs does not use up the call. */
const MAX_WAIT_MS = 10_000;
/** The time that an answer has to arrive after that. */
const GRACE_MS = 1000;
const FIRST_PAUSE_MS = 50;
const MAX_PAUSE_MS = 2000;

export interface CallOptions {
  /** For how long to retry. The default is the client's. */
  timeoutMs?: number;
  /** Ends the call as a timeout would. It takes no payment back. */
  signal?: AbortSignal;
}

/** The tellers that a client may use. */
export interface Tellers {
  readonly urls: readonly string[];
  readonly headers: Record<string, string>;
  readonly wire: Wire;
  readonly timeoutMs: number;
  /** The position of the one that new calls go to. */
  preferred: number;
}

/** What an attempt sends, if it is no read. */
export interface Sending {
  body: string;
  method?: "POST" | "PATCH";
  /** The value of the header `Idempotency-Key`. */
  keyHeader?: string;
}

export class Attempts {
  readonly #tellers: Tellers;
  readonly #signal?: AbortSignal;
  readonly #end: number;
  #position: number;
  #pauseMs = FIRST_PAUSE_MS;

  constructor(tellers: Tellers, { timeoutMs = tellers.timeoutMs, signal }: CallOptions) {
    if (typeof timeoutMs !== "number" || !(timeoutMs > 0)) {
      throw new InvalidArgument(`a timeout is a number of milliseconds above 0, not ${timeoutMs}`);
    }
    this.#tellers = tellers;
    this.#signal = signal;
    if (signal) {
      // Any number of calls may share it, and each listens while it has an attempt under way.
      setMaxListeners(Infinity, signal);
    }
    this.#end = performance.now() + timeoutMs;
    this.#position = tellers.preferred;
  }

  /** How long the teller may take over the next attempt. */
  waitMs(): number {
    return Math.max(1, Math.floor(Math.min(this.#end - performance.now(), MAX_WAIT_MS)));
  }

  /** Makes one attempt. Anything but a teller's own answer is a problem of unknown outcome. */
  async send<T>(read: Reader<T>, path: string, sending?: Sending): Promise<T | Problem> {
    for (let left = this.#tellers.urls.length - 1; ; left--) {
      const answer = await this.#sendOnce(read, path, sending);
      // Nothing was sent to a teller that is not trusted, and the next may be.
      if (!(answer instanceof Problem) || answer.reason !== "untrusted" || left === 0) {
        return answer;
      }
      this.#turn();
    }
  }

  async #sendOnce<T>(read: Reader<T>, path: string, sending?: Sending): Promise<T | Problem> {
    const { urls, wire, headers: common } = this.#tellers;
    const { body, method = sending ? "POST" : "GET", keyHeader } = sending ?? {};
    const headers = keyHeader === undefined ? common : { ...common, "Idempotency-Key": keyHeader };
    const url = urls[this.#position] ?? "";
    let exchange: Exchange | undefined;
    let timer: NodeJS.Timeout | undefined;
    let heardAt = performance.now();
    // This limits a silence. An answer that keeps coming gets all the time that is left.
    const watch = (): void => {
      const milliseconds = Math.min(this.#end, heardAt + MAX_WAIT_MS) + GRACE_MS - performance.now();
      if (milliseconds > 0) {
        timer = setTimeout(watch, Math.ceil(milliseconds));
      } else {
        exchange?.abort(new Error("it timed out"));
      }
    };
    const abort = (): void => {
      exchange?.abort(this.#signal?.reason);
    };
    let response: Awaited<Exchange["answer"]> | undefined;
    try {
      this.#signal?.throwIfAborted();
      this.#signal?.addEventListener("abort", abort);
      exchange = wire({ url, path, method, headers, body, onPiece: () => (heardAt = performance.now()) });
      watch();
      response = await exchange.answer;
      const json = parseJson(response.text);
      if (response.status === 402) {
        // Whatever a write gives when it succeeds, it is declined or returned as a transfer.
        const transfer = readTransfer(json);
        return new Problem(transfer.status, transfer.status, "acknowledged", undefined, transfer);
      }
      return response.status === 200 ? read(json) : readProblem(json);
    } catch (error) {
      if (response) {
        return noAnswer(`${url} gave HTTP ${response.status}, but no teller's answer`);
      }
      const cause = error instanceof Error ? (error.cause ?? error) : error;
      if (isUntrusted(cause)) {
        const detail = `${String(cause)}; name the teller's certificate in NODE_EXTRA_CA_CERTS`;
        return new Problem("untrusted", detail, "refused");
      }
      return noAnswer(`${url} did not answer: ${String(cause)}`);
    } finally {
      clearTimeout(timer);
      this.#signal?.removeEventListener("abort", abort);
    }
  }

  /** Turns to the next teller, and backs off. It gives false if the call is to end. */
  async pause(retryAfterMs: number): Promise<boolean> {
    this.#turn();
    if (this.#signal?.aborted) {
      return false;
    }
    const milliseconds = retryAfterMs + Math.random() * this.#pauseMs;
    this.#pauseMs = Math.min(2 * this.#pauseMs, MAX_PAUSE_MS);
    if (performance.now() + milliseconds >= this.#end) {
      return false;
    }
    return sleep(milliseconds, true, { signal: this.#signal }).catch(() => false);
  }

  #turn(): void {
    this.#position = (this.#position + 1) % this.#tellers.urls.length;
    this.#tellers.preferred = this.#position;
  }
}

function noAnswer(detail: string): Problem {
  return new Problem("no_answer", detail, "unknown", 0);
}

/** Whether the handshake failed with one of OpenSSL's codes for a certificate, so that nothing was sent. */
function isUntrusted(error: unknown): boolean {
  return error instanceof Error && "code" in error && /(^|_)CERT(_|$)|LEAF_SIGNATURE/.test(String(error.code));
}
