/** What the answers to all attempts at one key add up to. */

import { type Account, type Hold, Problem, type Transfer } from "./answers.js";
import * as errors from "./errors.js";

/** `T` is what the write gives when it succeeds. */
export class Outcome<T extends Transfer | Hold | Account> {
  readonly #key?: string;
  #last: T | Problem = new Problem("no_answer", "nothing was sent", "refused");
  #transfer?: Transfer;
  #isInDoubt = false;

  constructor(key?: string) {
    this.#key = key;
  }

  note(answer: T | Problem): void {
    this.#last = answer;
    this.#transfer = (answer instanceof Problem ? answer.transfer : asTransfer(answer)) ?? this.#transfer;
    // A refusal speaks only for its own attempt, so it never ends a doubt.
    this.#isInDoubt ||= answer instanceof Problem && answer.outcome !== "refused";
  }

  /** Undefined once another attempt would not help. */
  get retryAfterMs(): number | undefined {
    return this.#last instanceof Problem ? this.#last.retryAfterMs : undefined;
  }

  ofWrite(): T | errors.KedgeError {
    const last = this.#last;
    switch (last instanceof Problem ? last.reason : asTransfer(last)?.status) {
      case "declined":
        return this.#error(errors.Declined, this.#transfer?.reason ?? "declined", "no money moved, and the key is used");
      case "key_cancelled":
      case "cancelled":
        return this.#error(errors.Cancelled, "cancelled", "the key was cancelled first");
      case "returned":
        return this.#error(errors.Returned, "no_such_payee", "the money has come back");
      case "partly_returned":
        return this.#error(errors.PartlyPaid, "no_such_payee", "some legs have come back");
      default:
        return last instanceof Problem ? this.#failure(last, this.#isInDoubt) : last;
    }
  }

  ofCancellation(this: Outcome<Transfer>): Transfer | errors.KedgeError {
    const last = this.#last;
    if (last instanceof Problem) {
      // Even if the cancellation was refused, a payment may have the key, or may yet take it.
      return this.#failure(last, true);
    }
    if (["cancelled", "declined", "returned"].includes(last.status)) {
      return last;
    }
    return this.#error(errors.TooLate, "too_late", "another call has used the key");
  }

  #failure({ reason, detail, retryAfterMs, effect }: Problem, mayBePaid: boolean): errors.KedgeError {
    if (reason === "key_reused") {
      return this.#error(errors.KeyReused, reason, detail);
    }
    if (this.#transfer) {
      return this.#error(errors.Pending, reason, detail);
    }
    const isUnknown = mayBePaid || retryAfterMs !== undefined;
    return this.#error(isUnknown ? errors.Unknown : errors.Refused, reason, detail, effect);
  }

  #error(kind: typeof errors.KedgeError, reason: string, detail: string, effect?: string): errors.KedgeError {
    return new kind(reason, detail, this.#key, this.#transfer, effect);
  }
}

function asTransfer(answer: Transfer | Hold | Account): Transfer | undefined {
  return "legs" in answer ? answer : undefined;
}
