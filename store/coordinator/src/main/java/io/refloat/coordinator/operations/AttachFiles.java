package io.refloat.coordinator.operations;

import static java.util.Objects.requireNonNull;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.StagedLoad;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Step;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Gives a table the files of a bulk load, all in one record. Their shards are flushed and closed
 * for that, so that each edit is either before the load or after it.
 *
 * @param files their numbers, until the load is sealed with them
 * @param range from their first row to their last, once it is
 * @param reached how far the flush has come
 * @param closing whether it has ended
 */
public record AttachFiles(
    String table, long load, List<Long> files, RowKeyRange range, RowKey reached, boolean closing)
    implements Refusable {
  public AttachFiles(String table, long load, List<Long> files) {
    this(table, load, files, RowKeyRange.ALL, RowKey.UNBOUNDED, false);
  }

  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Locks.table(table).exclusive());
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("choose the files", this::seal, Step::done)
        .step("flush and close the shards", this::bringToRest, this::open)
        .commit("attach the files", this::attach)
        .then("open the shards", this::open);
  }

  private Next seal(Step<ClusterState, ClusterChange, Effect> step) {
    if (refusal(step.state()).isPresent()) {
      return check(step);
    }
    if (!files.isEmpty() && !step.isAnswered()) {
      return step.send(new Effect.VerifyLoad(step.id(), load, files)).waitFor(step.id());
    }
    StagedLoad staged = step.state().load(load).orElseThrow();
    Map<String, SortedFileRef> byPath = staged.filesByPath();
    RowKeyRange rows =
        files.stream()
            .map(it -> requireNonNull(byPath.get(staged.pathOf(it))).range())
            .reduce(RowKeyRange::spanning)
            .orElse(range);
    return step.change(new ClusterChange.LoadSealed(load, files))
        .remember(new AttachFiles(table, load, List.of(), rows, rows.start(), false))
        .done();
  }

  private Next bringToRest(Step<ClusterState, ClusterChange, Effect> step) {
    if (step.state().load(load).filter(it -> !it.files().isEmpty()).isEmpty()) {
      return check(step);
    }
    return closing ? close(step) : flush(step);
  }

  private Next flush(Step<ClusterState, ClusterChange, Effect> step) {
    var left = new RowKeyRange(reached, range.end());
    ShardState next = walk(step, left).flush().orElse(null);
    if (next == null) {
      return again(step.remember(at(range.start(), true)));
    }
    if (next.range().start().compareTo(reached) > 0) {
      step.remember(at(next.range().start(), false));
    }
    return step.waitForAny(List.of(next.id(), new StagedLoad.Key(load)));
  }

  private Next close(Step<ClusterState, ClusterChange, Effect> step) {
    return new ShardPause(
            step, step.state().tableNamed(table).orElseThrow(), range, ShardPause.Rows.CHANGED)
        .close();
  }

  /** A load that has been abandoned stays in the state for some steps more. */
  private Next attach(Step<ClusterState, ClusterChange, Effect> step) {
    return step.isRollingBack(new ProcedureId(load))
        ? step.fail(hasEnded())
        : check(step.change(new ClusterChange.LoadAttached(load)));
  }

  private String hasEnded() {
    return "bulk load %d of table '%s' has ended, or never began".formatted(load, table);
  }

  private Next open(Step<ClusterState, ClusterChange, Effect> step) {
    walk(step, range).withdraw();
    return ShardSteps.open(step, shardsIn(step.state()));
  }

  /** Runs the step once more, with this run's changes in the state. */
  private static Next again(Step<ClusterState, ClusterChange, Effect> step) {
    return step.waitFor(step.id(), Duration.ZERO);
  }

  private AttachFiles at(RowKey key, boolean isClosing) {
    return new AttachFiles(table, load, files, range, key, isClosing);
  }

  private ShardWalk walk(Step<ClusterState, ClusterChange, Effect> step, RowKeyRange keys) {
    return new ShardWalk(step, step.state().tableNamed(table).orElseThrow(), keys);
  }

  private List<ShardState> shardsIn(ClusterState state) {
    return state.shardsIn(state.tableNamed(table).orElseThrow(), range).toList();
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return state
        .load(load)
        .filter(it -> it.schema().name().equals(table))
        .map(
            it ->
                it.misfitIn(state).or(() -> unknownFileOf(it)).or(() -> it.excessIn(state, files)))
        .orElse(Optional.of(hasEnded()))
        .map(why -> new Refusal(Refusal.Kind.INVALID, why));
  }

  private Optional<String> unknownFileOf(StagedLoad staged) {
    Set<String> left = staged.filesByPath().keySet();
    return files.stream()
        .filter(it -> !left.remove(staged.pathOf(it)))
        .findFirst()
        .map(it -> "file %d is named twice, or is not of bulk load %d".formatted(it, load));
  }

  @Override
  public String kind() {
    return "attach_files";
  }

  @Override
  public String description() {
    return "attach the files of bulk load %d to %s%s"
        .formatted(load, table, reached.equals(range.start()) ? "" : ", flushed up to " + reached);
  }
}
