package io.refloat.coordinator.operations;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.TableSettings;
import io.refloat.coordinator.state.TableState;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Feature;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.View;
import io.refloat.protocol.admin.Conditions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Runs an operation only if its table meets some conditions. They are judged under the operation's
 * locks, which keep them true, and not on arrival, when those ahead of it may yet make them so. A
 * restore that finds no table meets them all.
 *
 * @param thenEnables whether it enables the table before it lets go of its locks
 */
public record Conditional(Refusable operation, Conditions conditions, boolean thenEnables)
    implements Refusable {
  private static final TableSettings.Change ENABLING =
      new TableSettings.Change(Optional.of(false), Optional.empty(), Map.of());

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    var plan = operation.plan().after("judge its conditions", this::check);
    return thenEnables
        ? plan.then("enable the table", step -> step.spawn(List.of(enabling(step.state()))))
        : plan;
  }

  private AlterTable enabling(ClusterState state) {
    return new AlterTable(
        tableName(state), List.of(), List.of(), false, false, Optional.empty(), ENABLING);
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return operation
        .refusal(state)
        .or(
            () ->
                state
                    .tableNamed(tableName(state))
                    .flatMap(table -> unmetBy(table, state))
                    .map(why -> new Refusal(Refusal.Kind.UNMET_CONDITION, why)));
  }

  private Optional<String> unmetBy(TableState table, ClusterState state) {
    String subject = "table '" + table.name() + "' ";
    boolean isDisabled = table.schema().settings().disabled();
    if (conditions.hasDisabled() && conditions.getDisabled() != isDisabled) {
      return Optional.of(subject + (isDisabled ? "is disabled" : "is not disabled"));
    }
    long leastFamilies = Integer.toUnsignedLong(conditions.getLeastFamilies());
    if (table.schema().families().size() < leastFamilies) {
      return Optional.of(subject + "has fewer than " + leastFamilies + " families");
    }
    if (conditions.hasJoint() && !mergesAt(conditions.getJoint(), state)) {
      return Optional.of(subject + "has been split or merged around the shards that were named");
    }
    return conditions.getShardIdsList().stream()
        .filter(
            id ->
                state
                    .findShard(new ShardId(id))
                    .filter(it -> it.table().equals(table.id()))
                    .isEmpty())
        .findFirst()
        .map(id -> subject + "has no shard " + id);
  }

  private boolean mergesAt(Conditions.Joint joint, ClusterState state) {
    return operation instanceof MergeShards merge
        && merge.shardAt(state, merge.key()).range().end().equals(keyOf(joint.getAt()))
        && Stream.of(keyOf(joint.getRangeStart()), keyOf(joint.getRangeEnd()))
            .allMatch(key -> merge.shardAt(state, key).range().start().equals(key));
  }

  private static RowKey keyOf(ByteString bytes) {
    return new RowKey(bytes.toByteArray());
  }

  /** For an operation that is not refused. */
  private String tableName(ClusterState state) {
    return switch (operation) {
      case Operation plain -> plain.table();
      case ReplaceRows rows when rows.table().isEmpty() ->
          state.snapshots().named(rows.snapshot()).orElseThrow().table();
      case ReplaceRows rows -> rows.table();
      default -> throw new IllegalStateException("it can have no conditions: " + operation);
    };
  }

  @Override
  public Procedure<ClusterState, ClusterChange, Effect> remembering(
      Procedure<ClusterState, ClusterChange, Effect> next) {
    return new Conditional((Refusable) next, conditions, thenEnables);
  }

  @Override
  public Refusable storableAt(ClusterVersion version) {
    return new Conditional(operation.storableAt(version), conditions, thenEnables)
        .needing(Feature.OPERATION_CONDITIONS.since(), version);
  }

  @Override
  public Optional<Refusal> refusalOnArrival(View<ClusterState> view) {
    return operation.refusalOnArrival(view);
  }

  @Override
  public List<Lock> locks(ClusterState state) {
    return operation.locks(state);
  }

  @Override
  public Optional<Footprint> footprint(ClusterState state) {
    return operation.footprint(state);
  }

  @Override
  public boolean leavesSnapshot(ClusterState state) {
    return operation.leavesSnapshot(state);
  }

  @Override
  public Optional<Snapshot> undoing(ClusterState state) {
    return operation.undoing(state);
  }

  @Override
  public String kind() {
    return operation.kind();
  }

  @Override
  public String description() {
    return operation.description();
  }
}
