package io.refloat.hbase.admin;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.hbase.mapping.Failures;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.Operation.Obstacle;
import io.refloat.protocol.admin.SnapshotOrigin;
import io.refloat.protocol.admin.SnapshotSummary;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.SnapshotType;
import org.apache.hadoop.hbase.snapshot.RestoreSnapshotException;
import org.apache.hadoop.hbase.snapshot.SnapshotCreationException;
import org.apache.hadoop.hbase.snapshot.SnapshotDoesNotExistException;
import org.apache.hadoop.hbase.snapshot.SnapshotExistsException;
import org.apache.hadoop.hbase.snapshot.UnknownSnapshotException;
import org.jspecify.annotations.Nullable;

/**
 * Snapshots, without those that the cluster keeps for undo. See {@link Admins} for how these are
 * called.
 */
final class SnapshotCalls {
  private static final Pattern ANY = Pattern.compile(".*");

  /** HBase takes a TTL above this for none. */
  private static final long LONGEST_TTL_SECONDS = TimeUnit.DAYS.toSeconds(36_500);

  /** Only an operation on such a snapshot can tell whether it is missing, or hidden by grants. */
  private static final TableName UNSEEN = TableName.valueOf("unseen.snapshot");

  private final Cluster cluster;
  private final NamespaceCalls namespaces;

  SnapshotCalls(Cluster cluster, NamespaceCalls namespaces) {
    this.cluster = cluster;
    this.namespaces = namespaces;
  }

  /** Of whatever type, it has every acknowledged write. */
  public Submitted snapshot(SnapshotDescription snapshot) throws IOException {
    String name = snapshot.getName();
    long ttl = snapshot.getTtl();
    return cluster
        .on(snapshot.getTableName())
        .explaining(
            Obstacle.ALREADY_EXISTS, message -> new SnapshotExistsException(message, snapshot))
        .explaining(Obstacle.NOT_FOUND, message -> new SnapshotCreationException(message, snapshot))
        .submit(
            table ->
                ttl <= 0 || ttl > LONGEST_TTL_SECONDS
                    ? OperationRequest.createSnapshot(table, name)
                    : OperationRequest.createSnapshot(
                        table, name, Instant.now().plus(ttl, ChronoUnit.SECONDS)));
  }

  /** One that waits for its turn is only an operation so far. */
  public boolean isSnapshotFinished(SnapshotDescription snapshot) throws IOException {
    String name = snapshot.getName();
    Optional<SnapshotSummary> found = cluster.ask(admin -> admin.snapshot(name));
    if (found.isEmpty()) {
      if (cluster.ask(admin -> admin.operations(true)).stream().anyMatch(it -> takes(it, name))) {
        return false;
      }
      found = cluster.ask(admin -> admin.snapshot(name));
    }
    return found
            .orElseThrow(() -> new UnknownSnapshotException("Snapshot '" + name + "' is not known"))
            .getState()
        != SnapshotSummary.State.TAKING;
  }

  private static boolean takes(Operation operation, String snapshot) {
    return operation.getKind().equals("create_snapshot")
        && (operation.getDescription() + ",").contains(" as " + snapshot + ",");
  }

  public Submitted cloneSnapshot(
      String snapshot, TableName table, boolean restoresAcl, @Nullable String fileTracker)
      throws IOException {
    refuseAcl(restoresAcl);
    if (tableOf(snapshot).isEmpty()) {
      throw missing(snapshot);
    }
    namespaces.require(table.getNamespaceAsString());
    return ofSnapshot(snapshot, cluster.on(table))
        .submit(name -> OperationRequest.cloneTable(snapshot, name));
  }

  public Submitted restoreSnapshot(String snapshot) throws IOException {
    return restoreSnapshot(snapshot, false, false);
  }

  /** A restore is whole or not at all, so it needs no snapshot to fall back on. */
  public Submitted restoreSnapshot(String snapshot, boolean takesFailSafe, boolean restoresAcl)
      throws IOException {
    refuseAcl(restoresAcl);
    Submission.Explanation absent =
        message ->
            new RestoreSnapshotException("Unable to find the table name for snapshot=" + snapshot);
    Optional<TableName> table = tableOf(snapshot);
    if (table.isEmpty()) {
      throw absent.of("");
    }
    return table.get().equals(UNSEEN) || cluster.exists(table.get())
        ? cluster
            .onDisabled(table.get())
            .explaining(Obstacle.NOT_FOUND, absent)
            .submit(name -> OperationRequest.restoreSnapshot(snapshot).onlyIf(Cluster.IS_DISABLED))
        : cloneSnapshot(snapshot, table.get(), false, null);
  }

  private static Submission ofSnapshot(String snapshot, Submission submission) {
    return submission.explaining(Obstacle.NOT_FOUND, message -> missing(snapshot));
  }

  private static IOException missing(String snapshot) {
    return new SnapshotDoesNotExistException(new SnapshotDescription(snapshot));
  }

  private static void refuseAcl(boolean isAsked) throws IOException {
    if (isAsked) {
      throw Failures.refusal("restoring ACLs");
    }
  }

  public List<SnapshotDescription> listSnapshots() throws IOException {
    return listSnapshots(ANY);
  }

  public List<SnapshotDescription> listSnapshots(Pattern names) throws IOException {
    return listTableSnapshots(ANY, names);
  }

  public List<SnapshotDescription> listTableSnapshots(Pattern tables) throws IOException {
    return listTableSnapshots(tables, ANY);
  }

  public List<SnapshotDescription> listTableSnapshots(Pattern tables, Pattern names)
      throws IOException {
    List<SnapshotDescription> found = new ArrayList<>();
    for (SnapshotSummary snapshot : cluster.ask(Admin::snapshots)) {
      describe(snapshot)
          .filter(
              it ->
                  names.matcher(it.getName()).matches()
                      && tables.matcher(it.getTableNameAsString()).matches())
          .ifPresent(found::add);
    }
    return found;
  }

  public void deleteSnapshot(String snapshot) throws IOException {
    TableName table = tableOf(snapshot).orElseThrow(() -> missing(snapshot));
    ofSnapshot(snapshot, cluster.on(table))
        .submit(name -> OperationRequest.deleteSnapshot(snapshot))
        .await();
  }

  public void deleteSnapshots() throws IOException {
    deleteSnapshots(ANY);
  }

  public void deleteSnapshots(Pattern names) throws IOException {
    deleteTableSnapshots(ANY, names);
  }

  public void deleteTableSnapshots(Pattern tables) throws IOException {
    deleteTableSnapshots(tables, ANY);
  }

  public void deleteTableSnapshots(Pattern tables, Pattern names) throws IOException {
    for (SnapshotDescription snapshot : listTableSnapshots(tables, names)) {
      deleteSnapshot(snapshot.getName());
    }
  }

  /** Empty if it is none of HBase's snapshots, and {@link #UNSEEN} if the caller is shown none. */
  private Optional<TableName> tableOf(String snapshot) throws IOException {
    return cluster
        .ask(admin -> admin.snapshot(snapshot))
        .map(it -> describe(it).map(SnapshotDescription::getTableName))
        .orElse(Optional.of(UNSEEN));
  }

  private static Optional<SnapshotDescription> describe(SnapshotSummary snapshot) {
    if (snapshot.getOrigin() != SnapshotOrigin.OPERATOR
        || snapshot.getState() == SnapshotSummary.State.TAKING) {
      return Optional.empty();
    }
    long created = snapshot.getCreatedMicros();
    long expires = snapshot.getExpiresMicros();
    Map<String, Object> properties =
        Map.of("TTL", expires == 0 ? 0 : Math.max(Math.round((expires - created) / 1e6), 1));
    return Cluster.nameOf(snapshot.getTable())
        .map(
            table ->
                new SnapshotDescription(
                    snapshot.getName(),
                    table,
                    SnapshotType.FLUSH,
                    null,
                    created / 1_000,
                    2,
                    properties));
  }
}
