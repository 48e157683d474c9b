package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardState;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.View;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Says when a drained server must take shards after all. It is promised none, but no shard may stay
 * offline for a minute beside a server that could open it. It is emptied again by itself.
 */
final class DrainedServers {
  private final Term term;
  private final SlowOpenPolicy slowOpens;
  private long otherWasResponsiveNanos;
  private long allOthersFailedNanos;

  /** When a shard could last wait no longer. Moving it off again must not cost that wait anew. */
  private long overdueNanos;

  DrainedServers(Term term, SlowOpenPolicy slowOpens) {
    this.term = term;
    this.slowOpens = slowOpens;
    otherWasResponsiveNanos = term.nanos();
    allOthersFailedNanos = term.nanos() - remembered().toNanos();
    overdueNanos = allOthersFailedNanos;
  }

  /** The others, unless none is left. One that is only late will soon be back, or dead. */
  List<ServerState> leaveOut(ClusterState state, List<ServerState> responsive) {
    Predicate<ServerState> isOther = it -> !state.directives().isDrained(it.name());
    List<ServerState> others =
        state.directives().drains().isEmpty()
            ? responsive
            : responsive.stream().filter(isOther).toList();
    if (!others.isEmpty()) {
      otherWasResponsiveNanos = term.nanos();
      return others;
    }
    boolean awaitsOne =
        isWithin(term.timeouts().giveUp(), otherWasResponsiveNanos)
            && state.servers().latest().stream()
                .anyMatch(isOther.and(it -> it.stage() == ServerState.Stage.LIVE));
    return awaitsOne ? others : responsive;
  }

  /** Whether others have failed to open it for so long that it can wait for them no more. */
  boolean isOverdue(ShardState shard) {
    return slowOpens.failingFor(shard.id()).compareTo(term.timeouts().lastResort()) > 0;
  }

  /**
   * Whom to try next. Drained servers get their turn once all {@code others} have failed. One whose
   * drain has completed may be about to be stopped, so it is spared for as long as another try
   * elsewhere may do.
   */
  List<ServerState> nextToTry(
      View<ClusterState> view,
      List<ServerState> others,
      List<ServerState> drained,
      boolean isOverdue) {
    boolean allHaveFailed =
        others.stream().allMatch(it -> slowOpens.hasGivenUpOn(it.incarnation()));
    if (allHaveFailed) {
      allOthersFailedNanos = term.nanos();
    } else if (!isOverdue || !isWithin(remembered(), allOthersFailedNanos)) {
      return others;
    }
    boolean wasOverdue = isOverdue || isWithin(remembered(), overdueNanos);
    overdueNanos = wasOverdue ? term.nanos() : overdueNanos;
    boolean sparesNone =
        wasOverdue || others.stream().allMatch(it -> slowOpens.isFull(it.incarnation()));
    List<ServerState> added =
        drained.stream().filter(it -> sparesNone || isStillDraining(view, it)).toList();
    return added.stream().allMatch(it -> slowOpens.hasGivenUpOn(it.incarnation()))
        ? Stream.concat(others.stream(), added.stream()).toList()
        : added;
  }

  private static boolean isStillDraining(View<ClusterState> view, ServerState server) {
    return view.state()
        .directives()
        .drainOf(server.name())
        .flatMap(it -> view.procedure(new ProcedureId(it.operation())))
        .filter(it -> !it.ended())
        .isPresent();
  }

  /** An overdue shard does not wait for the end of one more round of tries. */
  private Duration remembered() {
    return term.timeouts().lastResort().multipliedBy(2);
  }

  private boolean isWithin(Duration limit, long sinceNanos) {
    return term.environment().since(sinceNanos).compareTo(limit) < 0;
  }
}
