package io.refloat.coordinator;

import io.refloat.procedure.runner.RunnerSettings;
import io.refloat.protocol.Address;
import java.time.Duration;

/**
 * How one coordinator runs. Start from {@link #of}.
 *
 * @param advertised where others reach it
 * @param silenceLimit how long a server may be silent before it is declared dead
 * @param snapshots whether the procedure log is cut short by snapshots, or read from its start
 */
public record CoordinatorSettings(
    String name,
    String rack,
    Address listen,
    Address advertised,
    Duration silenceLimit,
    boolean snapshots) {

  /** Long enough for a pause of 1 s, short enough to find a silent server within 3 s. */
  public static final int USUAL_SILENCE_MILLIS = 2_000;

  private static final Duration LEAST_SILENCE_LIMIT = Duration.ofSeconds(1);

  public CoordinatorSettings {
    if (silenceLimit.compareTo(LEAST_SILENCE_LIMIT) < 0) {
      throw new IllegalArgumentException("the silence limit must be at least 1000 ms");
    }
  }

  /** The shipped settings. */
  public static CoordinatorSettings of(String name, String rack, Address listen) {
    return new CoordinatorSettings(
        name, rack, listen, listen, Duration.ofMillis(USUAL_SILENCE_MILLIS), true);
  }

  public CoordinatorSettings withAdvertised(Address address) {
    return new CoordinatorSettings(name, rack, listen, address, silenceLimit, snapshots);
  }

  public CoordinatorSettings withSilenceLimit(Duration limit) {
    return new CoordinatorSettings(name, rack, listen, advertised, limit, snapshots);
  }

  public CoordinatorSettings withSnapshots(boolean on) {
    return new CoordinatorSettings(name, rack, listen, advertised, silenceLimit, on);
  }

  /** The settings of the procedure log, for the process at {@code address}. */
  RunnerSettings log(Address address) {
    RunnerSettings usual = RunnerSettings.named(address.toString());
    return snapshots ? usual : usual.withSnapshotEvery(0);
  }
}
