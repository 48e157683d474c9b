package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.TableSettings;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.TableTotals;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Feature;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import io.refloat.protocol.table.Granularity;
import java.util.List;
import java.util.Optional;

/** Creates a table, which clients see only once all of its shards serve. */
public record CreateTable(
    String table,
    List<FamilyDescriptor> families,
    List<RowKey> splitKeys,
    Granularity granularity,
    TableSettings settings)
    implements Operation {
  /** Far above any sensible number. A slip of the hand must not exhaust every node's memory. */
  private static final long MAX_SHARDS_PER_SERVER = 10_000;

  /** Adding and placing so many shards takes the core some 50 ms, for which a recovery waits. */
  private static final int SLICE = 4_096;

  public CreateTable(String table, List<FamilyDescriptor> families, List<RowKey> splitKeys) {
    this(table, families, splitKeys, Granularity.MICROS, TableSettings.NONE);
  }

  @Override
  public Refusable storableAt(ClusterVersion version) {
    return settings.equals(TableSettings.NONE)
        ? this
        : needing(Feature.TABLE_SETTINGS.since(), version);
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .step("add the table, hidden", this::add, step -> DropTable.remove(step, table))
        .step("open its shards", this::awaitShards, Step::done)
        .commit("show it to clients", this::publish);
  }

  /** Its lock does not keep other tables from taking the room that the check saw. */
  private Next add(Step<ClusterState, ClusterChange, Effect> step) {
    return tooLarge(step.state())
        .or(() -> beyondItsShare(step))
        .map(why -> step.fail(why.message()))
        .orElseGet(() -> giveSettings(addFirstShards(step), table, settings).done());
  }

  /** For a table that the step has just added. */
  static Step<ClusterState, ClusterChange, Effect> giveSettings(
      Step<ClusterState, ClusterChange, Effect> step, String table, TableSettings settings) {
    return settings.equals(TableSettings.NONE)
        ? step
        : step.change(new ClusterChange.SettingsChanged(table, settings));
  }

  private Step<ClusterState, ClusterChange, Effect> addFirstShards(
      Step<ClusterState, ClusterChange, Effect> step) {
    if (splitKeys.size() <= SLICE) {
      return step.change(new ClusterChange.TableAdded(table, families, splitKeys, granularity));
    }
    return step.change(new ClusterChange.TableAdded(table, families, List.of(), granularity))
        .change(sliceFrom(0));
  }

  /** Adds each further slice once the one before serves, unless others have taken the room. */
  private Next awaitShards(Step<ClusterState, ClusterChange, Effect> step) {
    TableState added = tableIn(step.state());
    int keysUsed = added.shards().size() - 1;
    return keysUsed < splitKeys.size() && added.offlineShards() == 1
        ? tooManyShards(step.state(), weight(), table)
            .or(() -> beyondItsShare(step))
            .map(why -> step.fail(why.message()))
            .orElseGet(() -> step.change(sliceFrom(keysUsed)).waitFor(table))
        : step.until(added.offlineShards() == 0, table);
  }

  private ClusterChange sliceFrom(int first) {
    int end = Math.min(first + SLICE, splitKeys.size());
    return new ClusterChange.TableExtended(
        table, splitKeys.subList(first, end), end == splitKeys.size());
  }

  private Next publish(Step<ClusterState, ClusterChange, Effect> step) {
    return step.change(new ClusterChange.TablePublished(tableIn(step.state()).id())).done();
  }

  /** A namesake that is being created or dropped may be gone by the time we have its lock. */
  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.ifTableExists(state, table).or(() -> tooNew(state)).or(() -> tooLarge(state));
  }

  private Optional<Refusal> tooNew(ClusterState state) {
    return Refusal.when(
        granularity == Granularity.ANY_MILLIS && !state.allows(Feature.MILLISECOND_UNIT),
        Refusal.Kind.INVALID,
        "a table of any milliseconds needs cluster version 11. Finalize the upgrade first");
  }

  private Optional<Refusal> tooLarge(ClusterState state) {
    return tooManyShards(state, weight(), table)
        .or(() -> FamilyLimit.refusal(state, List.of(), families))
        .or(() -> FamilyLimit.refusal(state, TableSettings.NONE, settings));
  }

  @Override
  public Optional<Footprint> footprint(ClusterState state) {
    long bytes = TableTotals.bytesOf(families) + settings.bytes();
    return Optional.of(new Footprint(table, weight(), bytes));
  }

  static long mostShards(ClusterState state) {
    return MAX_SHARDS_PER_SERVER * Math.max(state.servers().latest().size(), 1);
  }

  private long weight() {
    return 1 + splitKeys.stream().mapToLong(TableState::weightOf).sum();
  }

  /** For a table that is to be made of a snapshot, in the place of any that has its name. */
  static Optional<Refusal> tooLarge(ClusterState state, Snapshot snapshot, String table) {

    List<FamilyDescriptor> replaced =
        state.tableNamed(table).map(it -> it.schema().families()).orElse(List.of());
    return tooManyShards(state, snapshot.totals().shardWeight(), table)
        .or(() -> FamilyLimit.refusal(state, replaced, snapshot.head().schema().families()))
        .or(
            () ->
                FamilyLimit.refusal(
                    state,
                    state
                        .tableNamed(table)
                        .map(it -> it.schema().settings())
                        .orElse(TableSettings.NONE),
                    snapshot.head().schema().settings()));
  }

  private static Optional<Refusal> tooManyShards(ClusterState state, long wanted, String table) {
    long replaced = state.tableNamed(table).map(TableState::weight).orElse(0L);
    long most = mostShards(state);
    long taken = state.totals().weight() - replaced;

    return Refusal.when(
        taken + wanted > most,
        Refusal.Kind.INVALID,
        "this many servers hold at most %d shards, or fewer with long keys, and have room for %d"
            .formatted(most, Math.max(most - taken, 0)));
  }

  @Override
  public String kind() {
    return "create_table";
  }

  @Override
  public String description() {
    return "create "
        + table
        + (splitKeys.isEmpty() ? "" : " in " + (splitKeys.size() + 1) + " shards");
  }
}
