/** What the answers to all attempts at one key add up to. */

import { Problem, type Transfer } from "./answers.js";
import * as errors from "./errors.js";

export class Outcome {
  readonly #key: string;
  #last: Transfer | Problem = new Problem("no_answer", "nothing was sent", "refused");
  #transfer?: Transfer;
  #isInDoubt = false;

  constructor(key: string) {
    this.#key = key;
  }

  note(answer: Transfer | Problem): void {
    this.#last = answer;
    this.#transfer = answer instanceof Problem ? (answer.transfer ?? this.#transfer) : answer;
    // A refusal speaks only for its own attempt, so it never ends a doubt.
    this.#isInDoubt ||= answer instanceof Problem && answer.outcome !== "refused";
  }

  /** Undefined once another attempt would not help. */
  get retryAfterMs(): number | undefined {
    return this.#last instanceof Problem ? this.#last.retryAfterMs : undefined;
  }

  ofPayment(): Transfer | errors.KedgeError {
    const last = this.#last;
    if (last instanceof Problem) {
      return this.#failure(last, this.#isInDoubt);
    }
    switch (last.status) {
      case "credited":
      case "in_flight":
        return last;
      case "declined":
        return this.#error(errors.Declined, last.reason ?? "declined", "no money moved, and the key is used");
      case "cancelled":
        return this.#error(errors.Cancelled, "cancelled", "the key was cancelled first");
      case "returned":
        return this.#error(errors.Returned, "no_such_payee", "the money has come back");
      case "partly_returned":
        return this.#error(errors.PartlyPaid, "no_such_payee", "some legs have come back");
    }
  }

  ofCancellation(): Transfer | errors.KedgeError {
    const last = this.#last;
    if (last instanceof Problem) {
      // Even if the cancellation was refused, a payment may have the key, or may yet take it.
      return this.#failure(last, true);
    }
    if (["cancelled", "declined", "returned"].includes(last.status)) {
      return last;
    }
    return this.#error(errors.TooLate, "too_late", "a payment has used the key");
  }

  #failure({ reason, detail, retryAfterMs }: Problem, mayBePaid: boolean): errors.KedgeError {
    if (reason === "key_reused") {
      return this.#error(errors.KeyReused, reason, detail);
    }
    if (this.#transfer) {
      return this.#error(errors.Pending, reason, detail);
    }
    const isUnknown = mayBePaid || retryAfterMs !== undefined;
    return this.#error(isUnknown ? errors.Unknown : errors.Refused, reason, detail);
  }

  #error(kind: typeof errors.KedgeError, reason: string, detail: string): errors.KedgeError {
    return new kind(reason, detail, this.#key, this.#transfer);
  }
}
