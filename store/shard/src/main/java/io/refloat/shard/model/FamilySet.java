package io.refloat.shard.model;

/**
 * Which families a table had at some time. Ids rise and are never used again, so two numbers tell a
 * later schema whether it still has them all.
 *
 * @param lastId the highest that the table had ever used
 */
public record FamilySet(int lastId, int count) {
  /** For a request that relies on no earlier schema. */
  public static final FamilySet NONE = new FamilySet(0, 0);

  public static FamilySet fromToken(long token) {
    return token == 0 ? NONE : new FamilySet((int) (token >>> Integer.SIZE), (int) token);
  }

  /** What a client keeps, and sends back. */
  public long token() {
    return ((long) lastId << Integer.SIZE) | count;
  }
}
