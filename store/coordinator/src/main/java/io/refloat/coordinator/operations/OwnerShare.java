package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotRegistry;
import io.refloat.coordinator.state.TableSpace;
import io.refloat.coordinator.state.TableState;
import io.refloat.protocol.access.Grant;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.security.Grants;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The part of the cluster's room for shards, families and snapshots that one owner's operations may
 * fill. All that has a name which it owns counts, whoever made it. See
 * journal/bugs/one-owner-could-fill-the-coordinator.md.
 */
public final class OwnerShare {
  private static final String MARK = " (owner)";
  private static final int PARTS = 10;

  private final ClusterState state;
  private final String owner;
  private final List<String> patterns;

  private OwnerShare(ClusterState state, String owner) {
    this.state = state;
    this.owner = owner;
    patterns =
        state.rules().getAccess().getGrantsList().stream()
            .filter(it -> it.getCaller().equals(owner) && it.getLevel() == Level.OWN)
            .map(Grant::getPattern)
            .toList();
  }

  /** What an owner's operations are attributed to, by which they are known as its own. */
  public static String submitter(String owner) {
    return owner + MARK;
  }

  /** The inverse, which is empty for an admin. */
  public static Optional<String> ownerIn(String submitter) {
    return submitter.endsWith(MARK)
        ? Optional.of(submitter.substring(0, submitter.length() - MARK.length()))
        : Optional.empty();
  }

  /** For an operation that the state does not rule out otherwise. */
  public static Optional<Refusal> refusal(
      ClusterState state, String submitter, Refusable operation) {
    return ownerIn(submitter)
        .flatMap(
            owner ->
                operation
                    .footprint(state)
                    .flatMap(new OwnerShare(state, owner)::unlessRoomFor)
                    .or(() -> unlessSpaceFor(state, operation))
                    .or(() -> new OwnerShare(state, owner).unlessRoomForSnapshotOf(operation)));
  }

  /** Or it could fill its space many times over, deleting each fill, and then undo all that. */
  private static Optional<Refusal> unlessSpaceFor(ClusterState state, Refusable operation) {
    return operation
        .undoing(state)
        .flatMap(it -> TableSpace.refusalOfUndo(state, it))
        .map(
            why ->
                new Refusal(Refusal.Kind.INVALID, why + "; make room, or have an admin do this"));
  }

  /** What does not grow is always allowed. */
  private Optional<Refusal> unlessRoomFor(Footprint wanted) {
    Footprint before =
        state
            .tableNamed(wanted.table())
            .map(Footprint::of)
            .orElse(new Footprint(wanted.table(), 0, 0));
    Footprint all =
        patterns.stream()
            .flatMap(this::tablesMatching)
            .distinct()
            .map(Footprint::of)
            .filter(it -> !it.table().equals(wanted.table()))
            .reduce(wanted, (sum, one) -> sum.plus(one.shards(), one.familyBytes()));
    long mostShards = CreateTable.mostShards(state) / PARTS;
    long mostBytes = FamilyLimit.MOST_BYTES / PARTS;
    return when(
            wanted.shards() > before.shards() && all.shards() > mostShards,
            mostShards + " shards, or fewer with long keys")
        .or(
            () ->
                when(
                    wanted.familyBytes() > before.familyBytes() && all.familyBytes() > mostBytes,
                    mostBytes + " bytes of families and attributes"));
  }

  /** Those for undo count, or one owner's deletions could have everybody's refused. */
  private Optional<Refusal> unlessRoomForSnapshotOf(Refusable operation) {
    long most = SnapshotRegistry.MOST_WEIGHT / PARTS;
    boolean isFull =
        operation.leavesSnapshot(state)
            && state.snapshots().weight() >= most
            && state.snapshots().all().stream()
                    .filter(it -> owns(it.table()))
                    .mapToLong(Snapshot::weight)
                    .sum()
                >= most;
    return when(
        isFull, most + " entries of snapshots, with those for undo, which --purge does without");
  }

  private Stream<TableState> tablesMatching(String pattern) {
    return pattern.endsWith(Grants.EVERY_TABLE)
        ? state.tablesBeginning(pattern.substring(0, pattern.length() - 1)).stream()
        : state.tableNamed(pattern).stream();
  }

  private boolean owns(String table) {
    return patterns.stream().anyMatch(it -> Grants.matches(it, table));
  }

  private Optional<Refusal> when(boolean isPassed, String share) {
    return Refusal.when(
        isPassed,
        Refusal.Kind.INVALID,
        "the tables of %s may together have %s; delete some, or have an admin do this"
            .formatted(owner, share));
  }
}
