package io.refloat.shard.model;

/**
 * A cell that its sender takes for young has expired by the cluster's time. Nothing was changed.
 * The request may only have been held up, so it is worth sending again.
 */
public final class SenderBehindException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SenderBehindException(long lagMicros) {
    super(
        "the cell would expire at once, because this client's clock is "
            + lagMicros / 1_000_000
            + " s behind the cluster's time; set whichever clocks are wrong");
  }
}
