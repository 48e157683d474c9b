package io.refloat.coordinator.state;

import io.refloat.protocol.tenants.SpaceLimit;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A limit on space, and what the durable state says of it. */
public record TableSpace(ClusterState state, SpaceLimit limit) {
  /** Ends a name that stands for all that begin so. */
  public static final String ANY = "*";

  /** Why a table may not be given so many bytes more, if some limit forbids it. */
  public static Optional<String> refusal(ClusterState state, String table, long moreBytes) {
    return covering(state, table)
        .flatMap(space -> space.refusal(moreBytes, space.limit.getInSnapshots()).stream())
        .findFirst();
  }

  /** The same for a snapshot's files, which may be among those that only snapshots have. */
  public static Optional<String> refusalOfClone(ClusterState state, String table, long bytes) {
    return covering(state, table)
        .flatMap(space -> space.refusalOfShared(bytes).stream())
        .findFirst();
  }

  /**
   * The same for the rows of a snapshot for undo, which have counted for nothing since. Writes
   * overshoot a limit, so they may pass it if they have it to themselves.
   */
  public static Optional<String> refusalOfUndo(ClusterState state, Snapshot undo) {
    return covering(state, undo.table())
        .flatMap(space -> space.refusalOfUndo(undo).stream())
        .findFirst();
  }

  private static Stream<TableSpace> covering(ClusterState state, String table) {
    return state.rules().getSpacesList().stream()
        .map(limit -> new TableSpace(state, limit))
        .filter(space -> space.covers(table));
  }

  public boolean covers(String table) {
    return isPattern() ? table.startsWith(prefix()) : table.equals(limit.getTable());
  }

  public List<TableState> tables() {
    return isPattern()
        ? List.copyOf(state.tablesBeginning(prefix()))
        : state.tableNamed(limit.getTable()).stream().toList();
  }

  /** A file that two tables share counts for both, since compactions will part them. */
  public long bytesInFiles() {
    return tables().stream().mapToLong(it -> it.files().bytes()).sum();
  }

  /** With all that running restores of backups will bring. */
  public long bytesInLoads() {
    return bytesInRestores()
        + state.loads().stream()
            .filter(it -> covers(it.schema().name()))
            .mapToLong(StagedLoad::storedBytes)
            .sum();
  }

  /** Once a restore has added its table, that has the bytes. */
  private long bytesInRestores() {
    return state.transfers().stream()
        .filter(it -> !it.table().isEmpty() && covers(it.table()))
        .filter(it -> state.tableNamed(it.table()).isEmpty())
        .mapToLong(Transfer::bytes)
        .sum();
  }

  private Optional<String> refusalOfUndo(Snapshot undo) {
    Optional<TableState> table = state.tableNamed(undo.table());
    boolean isWhole = undo.head().isOfWholeTable();
    long replaced = table.filter(_ -> isWhole).map(it -> it.files().bytes()).orElse(0L);
    long moreBytes =
        isWhole
            ? undo.totals().storedBytes() - replaced
            : table.map(it -> bytesLacking(it, undo)).orElse(0L);
    return moreBytes > 0 && bytesInFiles() + bytesInLoads() > replaced
        ? refusalOfShared(moreBytes)
        : Optional.empty();
  }

  /** By the parts of a range's snapshot that are in memory, as all are when it is restored. */
  private long bytesLacking(TableState table, Snapshot undo) {
    var sizes = new HashMap<String, Long>();
    undo.parts().forEach(it -> it.contents().files().forEach(f -> sizes.put(f.path(), f.bytes())));
    state
        .shardsIn(table, undo.head().range())
        .forEach(it -> it.contents().files().forEach(f -> sizes.remove(f.path())));
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  private Optional<String> refusalOfShared(long bytes) {
    return refusal(bytes, Math.max(limit.getInSnapshots() - bytes, 0));
  }

  private Optional<String> refusal(long moreBytes, long inSnapshots) {
    String named = "its limit of " + limit.getBytes() + " bytes: see 'refloat limit list'";
    if (limit.getFullTablesList().stream()
        .anyMatch(id -> state.findTable(new TableId(id)).isPresent())) {
      return Optional.of("table '" + limit.getTable() + "' is at " + named);
    }
    return bytesInFiles() + bytesInLoads() + inSnapshots + moreBytes > limit.getBytes()
        ? Optional.of(
            "%d bytes more would take table '%s' past %s"
                .formatted(moreBytes, limit.getTable(), named))
        : Optional.empty();
  }

  private boolean isPattern() {
    return limit.getTable().endsWith(ANY);
  }

  private String prefix() {
    return limit.getTable().substring(0, limit.getTable().length() - ANY.length());
  }
}
