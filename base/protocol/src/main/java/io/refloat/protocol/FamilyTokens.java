package io.refloat.protocol;

/** A {@code family_set} has a table's highest family id in its upper half, and its count below. */
public final class FamilyTokens {
  private FamilyTokens() {}

  /** Each alteration raises the id, or else can only lower the count. */
  public static boolean isNewer(long token, long other) {
    int byId = Long.compare(token >>> Integer.SIZE, other >>> Integer.SIZE);
    return byId != 0 ? byId > 0 : token < other;
  }
}
