package io.refloat.fileservice.catalog.state;

import io.refloat.protocol.files.RepairSettings;
import java.time.Duration;
import java.util.Optional;

/**
 * What the operator has said about repair. {@code RepairSettings} in {@code catalog.proto} explains
 * the fields.
 */
public record RepairPolicy(
    long minBytesPerSecond, long maxBytesPerSecond, Optional<Duration> waitFor, boolean balance) {
  public static final RepairPolicy DEFAULT =
      new RepairPolicy(16 << 20, 128 << 20, Optional.empty(), true);

  /** No rate may be lower, so a fetch that takes longer than this allows has been lost. */
  public static final long LEAST_BYTES_PER_SECOND = 1 << 20;

  /** By how much a copy is made more slowly if its segment lacks none. */
  public static final int GENTLE_SLOWDOWN = 4;

  private static final Duration LONGEST_WAIT = Duration.ofDays(30);

  /** Fails with an {@link IllegalArgumentException} unless {@link #with} can take the change. */
  static void check(RepairSettings change) {
    CatalogWire.require(
        (!change.hasMinBytesPerSecond() || change.getMinBytesPerSecond() >= LEAST_BYTES_PER_SECOND)
            && (!change.hasMaxBytesPerSecond()
                || change.getMaxBytesPerSecond() >= LEAST_BYTES_PER_SECOND),
        "a rate of repair must be at least 1 MiB a second");
    CatalogWire.require(
        !change.hasMaxBytesPerSecond()
            || change.getMinBytesPerSecond() <= change.getMaxBytesPerSecond(),
        "the least rate of repair is above the greatest");
    CatalogWire.require(
        change.getWaitMillis() >= 0 && change.getWaitMillis() <= LONGEST_WAIT.toMillis(),
        "the wait for a dead node must be at most 30 days");
  }

  /** A rate that is set beyond the other one takes that along. */
  public RepairPolicy with(RepairSettings change) {
    long max =
        change.hasMaxBytesPerSecond()
            ? change.getMaxBytesPerSecond()
            : Math.max(maxBytesPerSecond, change.getMinBytesPerSecond());
    long min = change.hasMinBytesPerSecond() ? change.getMinBytesPerSecond() : minBytesPerSecond;
    return new RepairPolicy(
        Math.min(min, max),
        max,
        change.hasWaitMillis() ? Optional.of(Duration.ofMillis(change.getWaitMillis())) : waitFor,
        change.hasBalance() ? change.getBalance() : balance);
  }

  public RepairSettings toProto() {
    var settings =
        RepairSettings.newBuilder()
            .setMinBytesPerSecond(minBytesPerSecond)
            .setMaxBytesPerSecond(maxBytesPerSecond)
            .setBalance(balance);
    waitFor.ifPresent(wait -> settings.setWaitMillis(wait.toMillis()));
    return settings.build();
  }
}
