package io.refloat.server.rpc;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.protocol.TrackedReply;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.Refusal;
import io.refloat.server.scheduling.Admissions;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.file.ReadScope;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Large reads whose replies never leave the server. The budget has room for one at a time. */
class UnreadRepliesTest {
  private static final int ROW_BYTES = 10 << 20;

  @Test
  void aReplyThatKeepsPaceHasItsTimeThoughAnotherCallerWaitsAndNoMore() {
    Simulation.run(
        1,
        simulation -> {
          Environment server = simulation.driver();
          var scheduler =
              new RequestScheduler(server, new MemoryBudget(server, 32 << 20), Runnable::run);
          var callers = new WaitingCallers(scheduler::areReadsWaitingForMemory);
          var leaving = read(server, scheduler, callers.callOf("slow", () -> false, () -> true));
          server.sleep(ofMillis(10));
          var other = read(server, scheduler, callers.callOf("other"));

          server.sleep(ofSeconds(40));
          assertThat(leaving.sent()).isNotDone();

          server.sleep(ofSeconds(3));
          assertThat(other).isCompletedWithValue(List.of(true));
        });
  }

  /** Each slow reply takes 27 s, as 10 MB do at 3 Mbit/s. */
  @Test
  void slowReadersDoNotHoldUpAReadOfOnePage() {
    Simulation.run(
        1,
        simulation -> {
          Environment server = simulation.driver();
          var scheduler =
              new RequestScheduler(server, new MemoryBudget(server, 32 << 20), Runnable::run);
          var callers = new WaitingCallers(scheduler::areReadsWaitingForMemory);
          for (int slow = 0; slow < 2; slow++) {
            var reply = read(server, scheduler, callers.callOf(slow, () -> false, () -> true));
            var _ =
                reply.thenRun(() -> server.after(ofSeconds(27), () -> reply.sent().complete(true)));
            server.sleep(ofMillis(10));
          }

          long sent = server.nanos();
          assertThat(read(server, scheduler, callers.callOf("fast"), 1 << 20).get())
              .containsExactly(true);

          assertThat(server.since(sent)).as("the fast caller's wait").isLessThan(ofSeconds(6));
        });
  }

  @Test
  void anUnreadReplyMakesWayForAnotherCaller() {
    anotherReadWaitsAtMost(ofSeconds(6), 1);
  }

  @Test
  void aBacklogOfUnreadRepliesHoldsUpAnotherReadNoLongerThanOneDoes() {
    anotherReadWaitsAtMost(ofSeconds(6), 4);
  }

  @Test
  void aSlowReaderThatHoldsUpOnlyItselfKeepsItsReply() {
    Simulation.run(
        1,
        simulation -> {
          Environment server = simulation.driver();
          var scheduler =
              new RequestScheduler(server, new MemoryBudget(server, 32 << 20), Runnable::run);
          var callers = new WaitingCallers(scheduler::areReadsWaitingForMemory);
          var first = read(server, scheduler, callers.callOf("slow"));
          server.sleep(ofMillis(10));
          var second = read(server, scheduler, callers.callOf("slow"));

          server.sleep(ofSeconds(30));

          assertThat(first.sent().complete(true)).as("it had not been given up").isTrue();
          assertThat(second.get()).containsExactly(true);
        });
  }

  @Test
  void butNotWhileItsRequestKeepsOthersOut() {
    Simulation.run(
        1,
        simulation -> {
          Environment server = simulation.driver();
          var scheduler =
              new RequestScheduler(server, new MemoryBudget(server, 32 << 20), Runnable::run);
          var callers = new WaitingCallers(scheduler::areReadsWaitingForMemory);
          var reply =
              read(
                  server,
                  scheduler,
                  callers.callOf(
                      "slow",
                      Admissions.of(scheduler, 1, ROW_BYTES)::mayKeepOthersOut,
                      () -> false));

          server.sleep(ofSeconds(12));

          assertThat(reply.sent()).isCompletedWithValue(false);
        });
  }

  private static void anotherReadWaitsAtMost(Duration longest, int unread) {
    Simulation.run(
        1,
        simulation -> {
          Environment server = simulation.driver();
          var scheduler =
              new RequestScheduler(server, new MemoryBudget(server, 32 << 20), Runnable::run);
          var callers = new WaitingCallers(scheduler::areReadsWaitingForMemory);
          for (int call = 0; call < unread; call++) {
            read(server, scheduler, callers.callOf("deaf"));
            server.sleep(ofMillis(10));
          }

          Duration sent = simulation.elapsed();
          assertThat(read(server, scheduler, callers.callOf("other")).get()).containsExactly(true);

          assertThat(simulation.elapsed().minus(sent)).isLessThan(longest);
        });
  }

  private static TrackedReply<List<Boolean>> read(
      Environment server, RequestScheduler scheduler, WaitingCallers.Call standing) {
    return read(server, scheduler, standing, ROW_BYTES);
  }

  private static TrackedReply<List<Boolean>> read(
      Environment server, RequestScheduler scheduler, WaitingCallers.Call standing, int bytes) {
    var reply = new TrackedReply<List<Boolean>>();
    var terms =
        new PendingCall.Terms<List<Boolean>>(null, Progress::newBuilder, standing, () -> {});
    var get = new LargeGet(bytes);
    var call = new PendingCall<>(get, terms, server, reply);
    var runner = new CallRunner<>(get, call, Admissions.of(scheduler, 1, 0), scheduler, server);
    runner.start(new CallRunner.Context() {});
    return reply;
  }

  private record LargeGet(int rowBytes) implements RowOperations<Boolean, List<Boolean>> {
    @Override
    public Supplier<Boolean> begin(int index, ReadScope scope) {
      scope.chargeResult(rowBytes);
      return () -> true;
    }

    @Override
    public int count() {
      return 1;
    }

    @Override
    public long parts() {
      return 0;
    }

    @Override
    public Item item(int index) {
      return new Item(1, 0, null);
    }

    @Override
    public CompletableFuture<List<Boolean>> finish(List<Supplier<Boolean>> begun) {
      return CompletableFuture.completedFuture(begun.stream().map(Supplier::get).toList());
    }

    @Override
    public Boolean refused(Refusal refusal) {
      return false;
    }

    @Override
    public @Nullable Refusal refusalIn(Boolean answer) {
      return answer ? null : RequestRefusals.TOO_LATE;
    }

    @Override
    public int replyBytes(Boolean answer) {
      return rowBytes;
    }

    @Override
    public List<Boolean> reply(List<Boolean> answers, Progress progress) {
      return answers;
    }
  }
}
