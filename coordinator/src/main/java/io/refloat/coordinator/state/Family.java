package io.refloat.coordinator.state;

/**
 * A column family.
 *
 * @param id never used again within its table, so that a dropped family's cells stay gone
 * @param maxAgeMicros 0 keeps cells for ever
 */
public record Family(int id, String name, int maxVersions, long maxAgeMicros) {
  /** A family as an operator asks for it, before it has an id. */
  public static Family wanted(String name, int maxVersions, long maxAgeMicros) {
    return new Family(0, name, maxVersions, maxAgeMicros);
  }

  Family withId(int other) {
    return new Family(other, name, maxVersions, maxAgeMicros);
  }
}
