package io.refloat.shard.model;

/**
 * A cell would expire sooner by the cluster's time than its sender expects. Nothing was changed.
 * The request may only have been held up, so it is worth sending again.
 */
public final class SenderBehindException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SenderBehindException(long lagMicros) {
    super(
        "the cell would expire early, because this client's clock is "
            + lagMicros / 1_000_000
            + " s behind the cluster's time; set whichever clocks are wrong");
  }
}
