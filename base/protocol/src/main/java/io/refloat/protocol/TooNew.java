package io.refloat.protocol;

/**
 * The refusals that an upgrade would end. Every release has said these words, and clients know
 * them.
 */
public final class TooNew {
  public static final String FOR_THE_BUILD = "this client is too new";
  public static final String FOR_THE_VERSION = "that needs cluster version";

  private TooNew() {}

  public static boolean isWhy(Throwable failure) {
    String words = String.valueOf(failure.getMessage());
    return words.contains(FOR_THE_BUILD) || words.contains(FOR_THE_VERSION);
  }
}
