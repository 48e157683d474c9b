package io.refloat.coordinator;

import io.refloat.procedure.runner.RunnerSettings;
import io.refloat.protocol.Address;
import java.time.Duration;

/**
 * How one coordinator runs. Start from {@link #of}.
 *
 * @param advertised where others reach it
 * @param silenceLimit how long a server may be silent before it is declared dead
 * @param snapshotEvery the records of the procedure log between snapshots; with 0 it is always read
 *     from its start
 * @param shortTailBytes each heir reads this much of a dead log itself; survivors split a longer
 *     one for them
 */
public record CoordinatorSettings(
    String name,
    String rack,
    Address listen,
    Address advertised,
    Duration silenceLimit,
    long snapshotEvery,
    long shortTailBytes) {

  /** Long enough for a pause of 1 s, short enough to find a silent server within 3 s. */
  public static final int USUAL_SILENCE_MILLIS = 2_000;

  /** About one segment of a log. */
  public static final long USUAL_SHORT_TAIL_BYTES = 16 << 20;

  private static final Duration LEAST_SILENCE_LIMIT = Duration.ofSeconds(1);

  public CoordinatorSettings {
    if (silenceLimit.compareTo(LEAST_SILENCE_LIMIT) < 0) {
      throw new IllegalArgumentException("the silence limit must be at least 1000 ms");
    }
    if (shortTailBytes < 0) {
      throw new IllegalArgumentException("the size of a short tail cannot be negative");
    }
  }

  /** The shipped settings. */
  public static CoordinatorSettings of(String name, String rack, Address listen) {
    return new CoordinatorSettings(
        name,
        rack,
        listen,
        listen,
        Duration.ofMillis(USUAL_SILENCE_MILLIS),
        RunnerSettings.USUAL_SNAPSHOT_EVERY,
        USUAL_SHORT_TAIL_BYTES);
  }

  public CoordinatorSettings withAdvertised(Address address) {
    return new CoordinatorSettings(
        name, rack, listen, address, silenceLimit, snapshotEvery, shortTailBytes);
  }

  public CoordinatorSettings withSilenceLimit(Duration limit) {
    return new CoordinatorSettings(
        name, rack, listen, advertised, limit, snapshotEvery, shortTailBytes);
  }

  public CoordinatorSettings withSnapshotEvery(long records) {
    return new CoordinatorSettings(
        name, rack, listen, advertised, silenceLimit, records, shortTailBytes);
  }

  public CoordinatorSettings withShortTailBytes(long bytes) {
    return new CoordinatorSettings(
        name, rack, listen, advertised, silenceLimit, snapshotEvery, bytes);
  }

  /** The settings of the procedure log, for the process at {@code address}. */
  RunnerSettings log(Address address) {
    return RunnerSettings.named(address.toString()).withSnapshotEvery(snapshotEvery);
  }
}
