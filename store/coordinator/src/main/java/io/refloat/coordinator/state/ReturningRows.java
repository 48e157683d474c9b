package io.refloat.coordinator.state;

import io.refloat.environment.Feature;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** How the rows of a snapshot of a range fit their table, which may have been altered since. */
public record ReturningRows(ClusterState state, Snapshot snapshot) {
  /** For all schemas together. One is logged as one record, and all are in the state's image. */
  private static final long MOST_BYTES = 6 << 20;

  private static final int BYTES_BESIDE_KEYS = 64;

  /** Whether they need former limits of their own. */
  public boolean needOwnLimits() {
    return present().families().stream().anyMatch(it -> differingBefore(it).isPresent());
  }

  /** Why some of their cells could not return, if so. */
  public Optional<String> misfit() {
    for (FamilyDescriptor family : present().families()) {
      if (before(family).isEmpty() && snapshot.head().schema().hasFamily(family.name())) {
        return Optional.of("family '" + family.name() + "' has been dropped and added again");
      }
    }

    if (needOwnLimits() && bytesOfAllRangesWith(schema()) > MOST_BYTES) {
      return Optional.of(
          "a limit has been raised, and the cluster has no room for more ranges that return past"
              + " one (the snapshots of earlier undos take some)");
    }
    return Optional.empty();
  }

  /** The table's, once they are back. */
  TableDescriptor schema() {
    return present()
        .withFamilies(
            present().families().stream()
                .map(now -> differingBefore(now).map(then -> sparing(now, then)).orElse(now))
                .toList());
  }

  /** The table's present schema counts too, since the undo's own snapshot keeps it. */
  private long bytesOfAllRangesWith(TableDescriptor after) {
    return bytesOfRanges(after)
        + Stream.concat(
                state.tables().stream().map(TableState::schema),
                state.snapshots().all().stream().map(it -> it.head().schema()))
            .mapToLong(ReturningRows::bytesOfRanges)
            .sum();
  }

  static long bytesOfRanges(TableDescriptor schema) {
    long bytes = 0;
    for (FamilyDescriptor family : schema.families()) {
      for (ReturnedRowsDescriptor range : family.returned()) {
        bytes += BYTES_BESIDE_KEYS + range.rows().keyBytes();
        bytes += (long) TableTotals.BYTES_OF_FORMER_LIMITS * range.former().size();
      }
    }
    return bytes;
  }

  private FamilyDescriptor sparing(FamilyDescriptor now, FamilyDescriptor then) {
    RowKeyRange range = snapshot.head().range();
    var all = new ArrayList<>(now.returned());
    all.removeIf(it -> range.encloses(it.rows()));
    all.add(
        new ReturnedRowsDescriptor(
            range,
            ended(then.former(), then, now),
            snapshot.latestEpoch().value(),
            state.counters().epoch()));
    for (ReturnedRowsDescriptor earlier : then.returned()) {
      List<FormerLimitsDescriptor> former = ended(earlier.former(), then, now);
      earlier
          .rows()
          .clippedTo(range)
          .map(
              rows ->
                  new ReturnedRowsDescriptor(
                      rows, former, earlier.leftEpoch(), earlier.returnedEpoch()))
          .ifPresent(all::add);
    }
    return now.withReturned(all);
  }

  /**
   * The limits under which they left end as of the snapshot, in place of all that were raised
   * since.
   */
  private List<FormerLimitsDescriptor> ended(
      List<FormerLimitsDescriptor> former, FamilyDescriptor then, FamilyDescriptor now) {
    var all = new ArrayList<>(former);
    if (!now.former().equals(then.former())) {
      int version = now.former().getLast().version();
      all.add(
          new FormerLimitsDescriptor(version, then.maxVersions(), then.maxAgeMicros(), 0)
              .endedAt(snapshot.head().takenAt(), present().inherited()));
    }
    return List.copyOf(all);
  }

  /** Replay asks this too, and must get the answer that the log's writer got. */
  private Optional<FamilyDescriptor> differingBefore(FamilyDescriptor now) {
    RowKeyRange rows =
        state.allows(Feature.LIMITS_BY_RANGE) ? snapshot.head().range() : RowKeyRange.ALL;
    return before(now).filter(then -> !now.forRows(rows).hasHistoryOf(then.forRows(rows)));
  }

  private Optional<FamilyDescriptor> before(FamilyDescriptor now) {
    return snapshot.head().schema().families().stream().filter(it -> it.id() == now.id()).findAny();
  }

  private TableDescriptor present() {
    return state.table(snapshot.head().schema().table()).schema();
  }
}
