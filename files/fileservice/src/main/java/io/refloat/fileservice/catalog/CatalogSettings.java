package io.refloat.fileservice.catalog;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * How to run one member of the catalog.
 *
 * @param address where the others reach it, which is also its name in the group
 * @param listen where it listens, if that differs
 * @param members the whole group, itself included. Once the catalog exists, it knows its members
 *     itself, and this list only has to lead to them
 * @param snapshotEvery the least number of changes between two snapshots
 * @param replaceAfter how long a file node must be dead before its copies are made again elsewhere
 * @param rack empty if it is not known
 * @param firstVersion the cluster version at which a new catalog begins
 */
public record CatalogSettings(
    Address address,
    Address listen,
    List<Address> members,
    Path directory,
    int snapshotEvery,
    Duration replaceAfter,
    Timeouts timeouts,
    String rack,
    ClusterVersion firstVersion) {
  public static final int USUAL_SNAPSHOT_EVERY = 100_000;
  public static final Duration USUAL_REPLACE_AFTER = Duration.ofMinutes(1);

  public CatalogSettings {
    members = List.copyOf(members);
    if (!members.contains(address)) {
      throw new IllegalArgumentException(
          "the catalog's members " + members + " must include this one, " + address);
    }
    if (Set.copyOf(members).size() < members.size()) {
      throw new IllegalArgumentException("a catalog member is named twice in " + members);
    }
    if (members.stream().anyMatch(member -> member.port() == 0)) {
      throw new IllegalArgumentException("a catalog member needs a fixed port, not 0");
    }
    if (snapshotEvery < 1 || replaceAfter.isNegative()) {
      throw new IllegalArgumentException("the catalog's intervals must be positive");
    }
  }

  public CatalogSettings(Address address, List<Address> members, Path directory) {
    this(
        address,
        address,
        members,
        directory,
        USUAL_SNAPSHOT_EVERY,
        USUAL_REPLACE_AFTER,
        Timeouts.DEFAULT,
        "",
        ClusterVersion.NEWEST);
  }

  public CatalogSettings withListen(Address other) {
    return new CatalogSettings(
        address,
        other,
        members,
        directory,
        snapshotEvery,
        replaceAfter,
        timeouts,
        rack,
        firstVersion);
  }

  public CatalogSettings withSnapshotEvery(int changes) {
    return new CatalogSettings(
        address, listen, members, directory, changes, replaceAfter, timeouts, rack, firstVersion);
  }

  public CatalogSettings withReplaceAfter(Duration delay) {
    return new CatalogSettings(
        address, listen, members, directory, snapshotEvery, delay, timeouts, rack, firstVersion);
  }

  public CatalogSettings withTimeouts(Timeouts limits) {
    return new CatalogSettings(
        address,
        listen,
        members,
        directory,
        snapshotEvery,
        replaceAfter,
        limits,
        rack,
        firstVersion);
  }

  public CatalogSettings inRack(String name) {
    return new CatalogSettings(
        address,
        listen,
        members,
        directory,
        snapshotEvery,
        replaceAfter,
        timeouts,
        name,
        firstVersion);
  }

  public CatalogSettings withFirstVersion(ClusterVersion version) {
    return new CatalogSettings(
        address, listen, members, directory, snapshotEvery, replaceAfter, timeouts, rack, version);
  }
}
