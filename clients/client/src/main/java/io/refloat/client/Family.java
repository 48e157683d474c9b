package io.refloat.client;

import io.refloat.protocol.table.FamilySchema;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/**
 * A family of columns and its limits.
 *
 * @param maxAge versions whose timestamp is older vanish; zero keeps them for ever
 */
public record Family(String name, int maxVersions, Duration maxAge) {
  public Family {
    if (maxVersions < 1 || maxAge.isNegative()) {
      throw RefloatException.invalid(
          "family '" + name + "' must keep at least 1 version, for a time that is not negative");
    }
    if (!maxAge.isZero() && TimeUnit.MICROSECONDS.convert(maxAge) == 0) {
      throw RefloatException.invalid("the age of family '" + name + "' is under a microsecond");
    }
  }

  /** One version, kept for ever. */
  public static Family named(String name) {
    return new Family(name, 1, Duration.ZERO);
  }

  public Family withMaxVersions(int maxVersions) {
    return new Family(name, maxVersions, maxAge);
  }

  public Family withMaxAge(Duration maxAge) {
    return new Family(name, maxVersions, maxAge);
  }

  static Family of(FamilySchema schema) {
    return new Family(
        schema.getName(),
        schema.getMaxVersions(),
        Duration.of(schema.getMaxAgeMicros(), ChronoUnit.MICROS));
  }

  FamilySchema toMessage() {
    return FamilySchema.newBuilder()
        .setName(name)
        .setMaxVersions(maxVersions)
        .setMaxAgeMicros(TimeUnit.MICROSECONDS.convert(maxAge))
        .build();
  }
}
