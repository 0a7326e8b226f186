/** How a call can fail. The class says what is known of the money. */

import type { Transfer } from "./answers.js";

export class KedgeError extends Error {
  constructor(
    /** The API's word for the last thing that went wrong, such as `insufficient_funds`. */
    readonly reason: string,
    readonly detail: string,
    /** The idempotency key of the payment that it is about. */
    readonly key?: string,
    /** The key's outcome, if that is known. */
    readonly transfer?: Transfer,
    /** What the key's request did, such as `paid`, if no more is left of it. */
    readonly effect?: string,
  ) {
    super(`${reason}: ${detail}` + (key === undefined ? "" : ` (idempotency key ${JSON.stringify(key)})`));
    this.name = new.target.name;
  }

  /** For loggers. `JSON.stringify` would throw on the amounts in `transfer`, and lose the key. */
  toJSON(): object {
    return { name: this.name, reason: this.reason, detail: this.detail, key: this.key, id: this.transfer?.id };
  }
}

/** An argument is no good. Nothing was sent. */
export class InvalidArgument extends KedgeError {
  constructor(detail: string) {
    super("invalid_argument", detail);
  }
}

/** No attempt of this call had any effect, or ever will. Another call with the same key may have. */
export class Refused extends KedgeError {}

/** It may have taken effect, or may yet. Send the same again with `key`, or cancel that key. */
export class Unknown extends KedgeError {
  declare readonly key: string;
}

/** The key has an outcome, which is in `transfer`, but the wait did not end in time. */
export class Pending extends KedgeError {
  declare readonly key: string;
  declare readonly transfer: Transfer;
}

/** The key is used, and nobody got the money. Paying again with a new key is safe. */
export class NotPaid extends KedgeError {}

/** No money moved. `reason` says why. */
export class Declined extends NotPaid {
  declare readonly transfer: Transfer;
}

/** The payee does not exist or does not take the money, and the payer has the money again. */
export class Returned extends NotPaid {
  declare readonly transfer: Transfer;
}

/** The key was cancelled before any payment used it. */
export class Cancelled extends NotPaid {}

/** Some legs were paid, and the others have come back. `transfer.legs` says which. */
export class PartlyPaid extends KedgeError {
  declare readonly transfer: Transfer;
}

/** The payer has used the key for other content, which may have been paid. */
export class KeyReused extends KedgeError {}

/** A payment used the key before it could be cancelled. Do not pay again. */
export class TooLate extends KedgeError {
  declare readonly transfer: Transfer;
}

/** A question got no answer. That says nothing of any payment. */
export class ReadFailed extends KedgeError {
  /** If the start of a statement is pruned, where the rest begins. */
  cursor?: string;
}

/** Some payments of a batch did not succeed. Sending them again with the same keys is safe. */
export class BatchFailed extends KedgeError {
  constructor(
    /** For each payment in order, its transfer or the error that it alone would have thrown. */
    readonly results: (Transfer | KedgeError)[],
  ) {
    const errors = results.filter((it) => it instanceof KedgeError);
    super("batch_failed", `${errors.length} of ${results.length} did not succeed. The first: ${String(errors[0])}`);
  }
}
