package io.refloat.drill.model;

import io.refloat.drill.history.Promise;
import org.jspecify.annotations.Nullable;

/** An answer that the model does not allow. */
final class Mismatch extends RuntimeException {
  final Promise promise;
  private transient @Nullable OwnedRow row;

  Mismatch(Promise promise, String message) {
    super(message);
    this.promise = promise;
  }

  /** Says which of a scan's rows is wrong. */
  Mismatch in(OwnedRow row) {
    this.row = row;
    return this;
  }

  OwnedRow rowOr(OwnedRow other) {
    return row == null ? other : row;
  }
}
