package io.refloat.coordinator;

import io.refloat.coordinator.balancing.BalancerSettings;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Timeouts;
import io.refloat.procedure.runner.RunnerSettings;
import io.refloat.protocol.Address;

/**
 * How one coordinator runs. Start from {@link #of}.
 *
 * @param advertised where others reach it
 * @param snapshotEvery the records of the procedure log between snapshots; with 0 it is always read
 *     from its start
 * @param shortTailBytes each heir reads this much of a dead log itself; survivors split a longer
 *     one for them
 * @param trustClocks takes the time from the machines that are up, however few they are
 * @param firstVersion the version at which a new cluster begins
 * @param onlyCountVerdicts does nothing about a rack or machine that is found silent as a whole
 */
public record CoordinatorSettings(
    String name,
    String rack,
    Address listen,
    Address advertised,
    Timeouts timeouts,
    long snapshotEvery,
    long shortTailBytes,
    BalancerSettings balancer,
    boolean trustClocks,
    ClusterVersion firstVersion,
    boolean onlyCountVerdicts) {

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
        BalancerSettings.DEFAULT,
        false,
        ClusterVersion.NEWEST,
        false);
  }

  public CoordinatorSettings withAdvertised(Address address) {
    return new CoordinatorSettings(
        name,
        rack,
        listen,
        address,
        timeouts,
        snapshotEvery,
        shortTailBytes,
        balancer,
        trustClocks,
        firstVersion,
        onlyCountVerdicts);
  }

  public CoordinatorSettings withTimeouts(Timeouts limits) {
    return new CoordinatorSettings(
        name,
        rack,
        listen,
        advertised,
        limits,
        snapshotEvery,
        shortTailBytes,
        balancer,
        trustClocks,
        firstVersion,
        onlyCountVerdicts);
  }

  public CoordinatorSettings withSnapshotEvery(long records) {
    return new CoordinatorSettings(
        name,
        rack,
        listen,
        advertised,
        timeouts,
        records,
        shortTailBytes,
        balancer,
        trustClocks,
        firstVersion,
        onlyCountVerdicts);
  }

  public CoordinatorSettings withShortTailBytes(long bytes) {
    return new CoordinatorSettings(
        name,
        rack,
        listen,
        advertised,
        timeouts,
        snapshotEvery,
        bytes,
        balancer,
        trustClocks,
        firstVersion,
        onlyCountVerdicts);
  }

  public CoordinatorSettings withBalancer(BalancerSettings other) {
    return new CoordinatorSettings(
        name,
        rack,
        listen,
        advertised,
        timeouts,
        snapshotEvery,
        shortTailBytes,
        other,
        trustClocks,
        firstVersion,
        onlyCountVerdicts);
  }

  public CoordinatorSettings withTrustClocks(boolean trust) {
    return new CoordinatorSettings(
        name,
        rack,
        listen,
        advertised,
        timeouts,
        snapshotEvery,
        shortTailBytes,
        balancer,
        trust,
        firstVersion,
        onlyCountVerdicts);
  }

  public CoordinatorSettings withFirstVersion(ClusterVersion version) {
    return new CoordinatorSettings(
        name,
        rack,
        listen,
        advertised,
        timeouts,
        snapshotEvery,
        shortTailBytes,
        balancer,
        trustClocks,
        version,
        onlyCountVerdicts);
  }

  public CoordinatorSettings withOnlyCountVerdicts(boolean onlyCount) {
    return new CoordinatorSettings(
        name,
        rack,
        listen,
        advertised,
        timeouts,
        snapshotEvery,
        shortTailBytes,
        balancer,
        trustClocks,
        firstVersion,
        onlyCount);
  }

  /** The settings of the procedure log, for the process at {@code address}. */
  RunnerSettings log(Address address) {
    return RunnerSettings.named(address.toString())
        .withTimeouts(timeouts)
        .withSnapshotEvery(snapshotEvery);
  }
}
