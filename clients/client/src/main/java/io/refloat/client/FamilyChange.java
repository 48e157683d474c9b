package io.refloat.client;

import io.refloat.protocol.admin.FamilyChange.Expectation;
import io.refloat.protocol.table.FamilySchema;
import java.time.Duration;

/**
 * A change to one family, applied to it as it is when the alteration has its turn. A limit that is
 * not given stays as it is then, or has its default if the family is new. Immutable.
 */
public final class FamilyChange {
  final io.refloat.protocol.admin.FamilyChange message;

  private FamilyChange(io.refloat.protocol.admin.FamilyChange.Builder message) {
    this.message = message.build();
  }

  /** Adds the family if it is missing. */
  public static FamilyChange of(String name) {
    return new FamilyChange(io.refloat.protocol.admin.FamilyChange.newBuilder().setName(name));
  }

  /** Adds the family, and fails the alteration if it is there already. */
  public static FamilyChange adding(Family family) {
    return to(family, Expectation.ABSENT);
  }

  /** Sets both limits of the family, and fails the alteration if it is missing. */
  public static FamilyChange updating(Family family) {
    return to(family, Expectation.PRESENT);
  }

  public FamilyChange withMaxVersions(int maxVersions) {
    FamilySchema valid = Family.named(message.getName()).withMaxVersions(maxVersions).toMessage();
    return new FamilyChange(message.toBuilder().setMaxVersions(valid.getMaxVersions()));
  }

  /** Zero keeps cells for ever. */
  public FamilyChange withMaxAge(Duration maxAge) {
    FamilySchema valid = Family.named(message.getName()).withMaxAge(maxAge).toMessage();
    return new FamilyChange(message.toBuilder().setMaxAgeMicros(valid.getMaxAgeMicros()));
  }

  private static FamilyChange to(Family family, Expectation expectation) {
    FamilyChange limits =
        of(family.name()).withMaxVersions(family.maxVersions()).withMaxAge(family.maxAge());
    return new FamilyChange(limits.message.toBuilder().setExpectation(expectation));
  }
}
