package io.refloat.procedure.ledger;

import java.time.Duration;

/** An outcome, and with it its token, is forgotten after this time or this many later outcomes. */
public record Retention(Duration time, int outcomes) {
  public static final Retention DEFAULT = new Retention(Duration.ofDays(1), 100_000);

  public Retention {
    if (!time.isPositive() || outcomes < 1) {
      throw new IllegalArgumentException("outcomes must be kept for some time, and at least one");
    }
  }
}
