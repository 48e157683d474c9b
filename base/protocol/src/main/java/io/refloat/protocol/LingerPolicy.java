package io.refloat.protocol;

/** When a client's requests, or a server's answers, have gathered enough to travel on. */
public final class LingerPolicy {
  private static final int WORTHWHILE_ITEMS = 128;
  private static final int WORTHWHILE_BYTES = 256 << 10;

  private LingerPolicy() {}

  /** Whether a batch has so much in it that nothing would be gained by gathering more. */
  public static boolean isWorthwhile(int items, long bytes) {
    return items >= WORTHWHILE_ITEMS || bytes >= WORTHWHILE_BYTES;
  }
}
