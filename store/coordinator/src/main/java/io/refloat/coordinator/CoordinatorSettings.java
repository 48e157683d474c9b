package io.refloat.coordinator;

import io.refloat.coordinator.balancing.BalancerSettings;
import io.refloat.coordinator.waves.WaveSender;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Timeouts;
import io.refloat.procedure.runner.RunnerSettings;
import io.refloat.protocol.Address;
import java.util.function.Consumer;

/**
 * How one coordinator runs. Start from {@link #of}.
 *
 * @param advertised where others reach it
 * @param snapshotEvery the records of the procedure log between snapshots; with 0 it is always read
 *     from its start
 * @param shortTailBytes each heir reads this much of a dead log itself; survivors split a longer
 *     one for them
 * @param fewestToRelay calls to so many servers of a rack go through one of them
 * @param trustClocks takes the time from the machines that are up, however few they are
 * @param firstVersion the version at which a new cluster begins
 * @param onlyCountVerdicts does nothing about a rack or machine that is found silent as a whole
 * @param manifestBytes a snapshot's manifest takes no further part once it has so many bytes of
 *     them. A backup's pages, and the slices in which a table is cloned or removed, go by it too
 */
public record CoordinatorSettings(
    String name,
    String rack,
    Address listen,
    Address advertised,
    Timeouts timeouts,
    long snapshotEvery,
    long shortTailBytes,
    int fewestToRelay,
    BalancerSettings balancer,
    boolean trustClocks,
    ClusterVersion firstVersion,
    boolean onlyCountVerdicts,
    int manifestBytes) {
  /** Some thousand shards, in a file that counts as small and is quick to apply as one record. */
  public static final int USUAL_MANIFEST_BYTES = 512 << 10;

  /** All of its heirs read such a tail from one file node, whose link carries it some 15 times. */
  public static final long USUAL_SHORT_TAIL_BYTES = 128 << 10;

  public CoordinatorSettings {
    if (snapshotEvery < 0) {
      throw new IllegalArgumentException("the records between snapshots cannot be negative");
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
        Timeouts.DEFAULT,
        RunnerSettings.USUAL_SNAPSHOT_EVERY,
        USUAL_SHORT_TAIL_BYTES,
        WaveSender.USUAL_FEWEST_TO_RELAY,
        BalancerSettings.DEFAULT,
        false,
        ClusterVersion.NEWEST,
        false,
        USUAL_MANIFEST_BYTES);
  }

  public CoordinatorSettings withAdvertised(Address address) {
    return with(it -> it.advertised = address);
  }

  public CoordinatorSettings withTimeouts(Timeouts limits) {
    return with(it -> it.timeouts = limits);
  }

  public CoordinatorSettings withSnapshotEvery(long records) {
    return with(it -> it.snapshotEvery = records);
  }

  public CoordinatorSettings withShortTailBytes(long bytes) {
    return with(it -> it.shortTailBytes = bytes);
  }

  public CoordinatorSettings withFewestToRelay(int servers) {
    return with(it -> it.fewestToRelay = servers);
  }

  public CoordinatorSettings withBalancer(BalancerSettings other) {
    return with(it -> it.balancer = other);
  }

  public CoordinatorSettings withTrustClocks(boolean trust) {
    return with(it -> it.trustClocks = trust);
  }

  public CoordinatorSettings withFirstVersion(ClusterVersion version) {
    return with(it -> it.firstVersion = version);
  }

  public CoordinatorSettings withOnlyCountVerdicts(boolean onlyCount) {
    return with(it -> it.onlyCountVerdicts = onlyCount);
  }

  public CoordinatorSettings withManifestBytes(int bytes) {
    return with(it -> it.manifestBytes = bytes);
  }

  /** The settings of the procedure log, for the process at {@code address}. */
  RunnerSettings log(Address address) {
    return RunnerSettings.named(address.toString())
        .withTimeouts(timeouts)
        .withSnapshotEvery(snapshotEvery);
  }

  private CoordinatorSettings with(Consumer<Draft> change) {
    var draft = new Draft();
    change.accept(draft);
    return draft.toSettings();
  }

  /** A copy of these settings that can be changed. */
  private final class Draft {
    Address advertised = advertised();
    Timeouts timeouts = timeouts();
    long snapshotEvery = snapshotEvery();
    long shortTailBytes = shortTailBytes();
    int fewestToRelay = fewestToRelay();
    BalancerSettings balancer = balancer();
    boolean trustClocks = trustClocks();
    ClusterVersion firstVersion = firstVersion();
    boolean onlyCountVerdicts = onlyCountVerdicts();
    int manifestBytes = manifestBytes();

    CoordinatorSettings toSettings() {
      return new CoordinatorSettings(
          name,
          rack,
          listen,
          advertised,
          timeouts,
          snapshotEvery,
          shortTailBytes,
          fewestToRelay,
          balancer,
          trustClocks,
          firstVersion,
          onlyCountVerdicts,
          manifestBytes);
    }
  }
}
