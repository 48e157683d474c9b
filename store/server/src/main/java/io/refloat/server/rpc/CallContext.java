package io.refloat.server.rpc;

import io.refloat.server.hosting.HostedShardId;
import io.refloat.server.lifecycle.TimeChecks;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation's shards, and what a check of the time has found for one call.
 *
 * @param checks begins a new check for that call
 * @param hasTime whether the call may touch tables with a limit on age
 * @param lacksStamps whether it is a write that may touch no table at all
 * @param mayHold whether its items may wait here for a shard that is being opened
 */
record CallContext(
    DataService.Desk desk,
    Supplier<TimeChecks.Check> checks,
    TimeChecks.Check check,
    boolean hasTime,
    boolean lacksStamps,
    boolean mayHold)
    implements CallRunner.Context {
  /** Usually at once. Otherwise it completes on the thread that hears from the witnesses. */
  static CompletableFuture<CallRunner.Context> onceTimeIsChecked(
      DataService.Desk desk, Supplier<TimeChecks.Check> checks, boolean mayHold) {
    TimeChecks.Check check = checks.get();
    return check
        .before()
        .thenApply(
            hasTime ->
                new CallContext(
                    desk, checks, check, hasTime, !check.mayBegin().getAsBoolean(), mayHold));
  }

  @Override
  public @Nullable CompletableFuture<?> holdFor(long shardId) {
    return mayHold ? desk.shards().whenServing(new HostedShardId(shardId)) : null;
  }

  @Override
  public boolean lacksTime(long shardId) {
    return lacksStamps || (!hasTime && desk.limitsAge(shardId));
  }

  @Override
  public boolean checksTimeAfterwards() {
    return check.after() != null;
  }

  @Override
  public CompletableFuture<Boolean> wasTimeRight() {
    return Objects.requireNonNull(check.after()).get();
  }

  @Override
  public CompletableFuture<CallRunner.Context> afterHold() {
    return onceTimeIsChecked(desk, checks, false);
  }
}
