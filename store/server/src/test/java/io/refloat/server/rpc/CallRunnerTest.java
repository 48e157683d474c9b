package io.refloat.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.environment.Environment;
import io.refloat.protocol.TrackedReply;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.Refusal;
import io.refloat.server.scheduling.Admissions;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.file.ReadScope;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CallRunnerTest {
  private static final int GETS = 100;
  private static final CallRunner.Context PLAIN = new CallRunner.Context() {};

  @ParameterizedTest
  @EnumSource
  void workThatIsThrownAwayEndsTheFirstTurnAsWorkThatIsKeptDoes(Waste waste)
      throws InterruptedException {
    var environment = Environment.system();
    var budget = new MemoryBudget(environment, 32 << 20);
    var gets = new GetsThatStopHalfway(waste);
    var reply = new TrackedReply<List<Boolean>>();
    var terms =
        new PendingCall.Terms<List<Boolean>>(
            null, Progress::newBuilder, new WaitingCallers(() -> false).callOf("caller"), () -> {});
    var call = new PendingCall<>(gets, terms, environment, reply);
    var scheduler = new RequestScheduler(environment, budget, Runnable::run);

    // An older read, so that these cannot overdraw.
    try (var _ = budget.reserve(MemoryBudget.Use.LARGE_READ, 1)) {
      new CallRunner<>(gets, call, Admissions.of(scheduler, GETS, 0), scheduler, environment)
          .start(PLAIN);
      gets.firstTurnEnded.join();
    }

    assertThat(gets.triedFromMemory).isEqualTo(1);
    assertThat(reply.join()).hasSize(GETS).containsOnly(true);
    reply.sent().complete(true);
  }

  @Test
  void aBugInAnsweringFailsOnlyItsCallAndGivesItsMemoryBack() {
    var environment = Environment.system();
    var budget = new MemoryBudget(environment, 32 << 20);
    var gets =
        new GetsThatStopHalfway(Waste.REFUSED) {
          @Override
          public CompletableFuture<List<Boolean>> finish(List<Supplier<Boolean>> begun) {
            throw new IllegalStateException("a bug");
          }
        };
    var reply = new TrackedReply<List<Boolean>>();
    var released = new CompletableFuture<Boolean>();
    var terms =
        new PendingCall.Terms<List<Boolean>>(
            null,
            Progress::newBuilder,
            new WaitingCallers(() -> false).callOf("caller"),
            () -> released.complete(true));
    var call = new PendingCall<>(gets, terms, environment, reply);
    var scheduler = new RequestScheduler(environment, budget, Runnable::run);

    new CallRunner<>(gets, call, Admissions.of(scheduler, GETS, 0), scheduler, environment)
        .start(PLAIN);

    assertThat(reply.join()).hasSize(GETS).containsOnly(false);
    reply.sent().complete(true);
    assertThat(released).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void aBugInBuildingTheReplyFailsOnlyItsCallAndGivesItsMemoryBack() {
    var environment = Environment.system();
    var gets =
        new GetsThatStopHalfway(Waste.REFUSED) {
          @Override
          public List<Boolean> reply(List<Boolean> answers, Progress progress) {
            throw new IllegalStateException("a bug");
          }
        };
    var reply = new TrackedReply<List<Boolean>>();
    var released = new CompletableFuture<Boolean>();
    var terms =
        new PendingCall.Terms<List<Boolean>>(
            null,
            Progress::newBuilder,
            new WaitingCallers(() -> false).callOf("caller"),
            () -> released.complete(true));
    var call = new PendingCall<>(gets, terms, environment, reply);
    var scheduler =
        new RequestScheduler(environment, new MemoryBudget(environment, 32 << 20), Runnable::run);

    new CallRunner<>(gets, call, Admissions.of(scheduler, GETS, 0), scheduler, environment)
        .start(PLAIN);

    assertThat(reply)
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withMessageContaining("INTERNAL");
    assertThat(released).succeedsWithin(Duration.ofMinutes(1));
  }

  /** A call carries many callers' changes, and one that has given up may have tried again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noChangeIsBegunOnceItsOwnTimeHasRunOutBehindAnother(boolean firstWaitsForStorage) {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode node = simulation.node("server");
          var changes = new ChangesBehindASlowOne(node, firstWaitsForStorage);

          assertThat(answersTo(changes, node)).containsExactly(true, false, true);
        });
  }

  /** A sender that is late itself can say no less, since 0 means that it gives no limit. */
  @Test
  void aChangeWithOneMillisecondLeftIsNotBegun() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode node = simulation.node("server");
          var changes =
              new GetsThatStopHalfway(Waste.REFUSED) {
                @Override
                public Item item(int index) {
                  return new Item(1, 1, null);
                }
              };

          assertThat(answersTo(changes, node)).containsOnly(false);
        });
  }

  @Test
  void aSmallCallLeavesTheNetworksThreadAtItsFirstLongItemAndKeepsItsOrder() {
    Simulation.run(
        1,
        simulation -> {
          var items = new SmallCall(ReadScope.MOST_MOVES_AT_ONCE / 4);

          var reply = start(items, simulation.node("server"), PLAIN);

          assertThat(items.done).containsExactly(0);
          assertThat(reply.get()).containsOnly(true);
          assertThat(items.done).containsExactly(0, 1, 2, 3);
        });
  }

  /** The shard opens between its two items. */
  @Test
  void theItemsOfAnOpeningShardAreHeldInOrderWhileOthersGoOn() {
    Simulation.run(
        1,
        simulation -> {
          var items = new SmallCall(0);
          var opened = new CompletableFuture<Boolean>();
          var context =
              new CallRunner.Context() {
                @Override
                public @Nullable CompletableFuture<?> holdFor(long shardId) {
                  return shardId == 0 && items.done.isEmpty() ? opened : null;
                }
              };

          var reply = start(items, simulation.node("server"), context);
          simulation.driver().sleep(Duration.ofSeconds(1));
          assertThat(items.done).containsExactly(1, 3);
          opened.complete(true);

          assertThat(reply.get()).containsOnly(true);
          assertThat(items.done).containsExactly(1, 3, 0, 2);
        });
  }

  /** Four items, of two shards in turn. None needs to wait. */
  private static final class SmallCall extends GetsThatStopHalfway {
    final List<Integer> done = new ArrayList<>();
    private final long movesOfTheSecond;

    SmallCall(long movesOfTheSecond) {
      super(Waste.REFUSED);
      this.movesOfTheSecond = movesOfTheSecond;
    }

    @Override
    public Supplier<Boolean> begin(int index, ReadScope scope) {
      scope.noteMoves(index == 1 ? movesOfTheSecond : 0);
      done.add(index);
      return () -> !scope.mayWait();
    }

    @Override
    public boolean isSmall() {
      return true;
    }

    @Override
    public int count() {
      return 4;
    }

    @Override
    public Item item(int index) {
      return new Item(index % 2, 0, null);
    }
  }

  private static List<Boolean> answersTo(GetsThatStopHalfway items, SimulatedNode node)
      throws Exception {
    return start(items, node, PLAIN).get();
  }

  private static TrackedReply<List<Boolean>> start(
      GetsThatStopHalfway items, SimulatedNode node, CallRunner.Context context) {
    var reply = new TrackedReply<List<Boolean>>();
    var terms =
        new PendingCall.Terms<List<Boolean>>(
            null, Progress::newBuilder, new WaitingCallers(() -> false).callOf("caller"), () -> {});
    var call = new PendingCall<>(items, terms, node, reply);
    var scheduler = new RequestScheduler(node, new MemoryBudget(node, 32 << 20), Runnable::run);
    new CallRunner<>(items, call, Admissions.of(scheduler, items.count(), 0), scheduler, node)
        .start(context);
    return reply;
  }

  /** Three changes of one row. The first takes 5 s, and the second's sender waits only for one. */
  private static final class ChangesBehindASlowOne extends GetsThatStopHalfway {
    private final SimulatedNode node;
    private final boolean firstWaitsForStorage;

    ChangesBehindASlowOne(SimulatedNode node, boolean firstWaitsForStorage) {
      super(Waste.REFUSED);
      this.node = node;
      this.firstWaitsForStorage = firstWaitsForStorage;
    }

    @Override
    public Supplier<Boolean> begin(int index, ReadScope scope) {
      if (index == 0) {
        if (firstWaitsForStorage && !scope.mayWait()) {
          throw ReadScope.wouldWait();
        }
        node.leap(Duration.ofSeconds(5));
      }
      return () -> true;
    }

    @Override
    public int count() {
      return 3;
    }

    @Override
    public Item item(int index) {
      return new Item(1, index == 1 ? 1_000 : 70_000, ByteString.copyFromUtf8("row"));
    }
  }

  enum Waste {
    REFUSED,
    NO_ROOM,
    DEAD_CELLS
  }

  /** From memory, each does much work, and then is refused or must wait. */
  private static class GetsThatStopHalfway implements RowOperations<Boolean, List<Boolean>> {
    private final Waste waste;
    final CompletableFuture<Boolean> firstTurnEnded = new CompletableFuture<>();
    int triedFromMemory;

    GetsThatStopHalfway(Waste waste) {
      this.waste = waste;
    }

    @Override
    public Supplier<Boolean> begin(int index, ReadScope scope) {
      if (scope.mayWait()) {
        firstTurnEnded.complete(true);
      } else {
        triedFromMemory++;
        scope.chargeResult(waste == Waste.DEAD_CELLS ? 0 : 4 << 20);
        switch (waste) {
          case REFUSED -> scope.dropResult();
          case NO_ROOM -> scope.chargeResult(20 << 20);
          case DEAD_CELLS -> scope.noteMoves(ReadScope.MOST_MOVES_AT_ONCE);
        }
      }
      return () -> true;
    }

    @Override
    public int count() {
      return GETS;
    }

    @Override
    public boolean isSmall() {
      return false;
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
      return 0;
    }

    @Override
    public List<Boolean> reply(List<Boolean> answers, Progress progress) {
      return answers;
    }
  }
}
