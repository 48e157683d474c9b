package io.refloat.coordinator;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.operations.CreateTable;
import io.refloat.coordinator.operations.MaintainTable;
import io.refloat.coordinator.operations.MergeShards;
import io.refloat.coordinator.operations.MoveShard;
import io.refloat.coordinator.operations.Refusable;
import io.refloat.coordinator.operations.SplitShard;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.Invariants;
import io.refloat.coordinator.state.LoggedState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.world.InstantWorld;
import io.refloat.coordinator.world.StandIn;
import io.refloat.coordinator.world.WorldStorage;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.SilentNodes;
import io.refloat.procedure.Engine;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.View;
import io.refloat.procedure.core.Batch;
import io.refloat.procedure.testing.Rig;
import io.refloat.protocol.Address;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * The real core, one piece of work at a time, while racks are suspected and lost. In the simulation
 * the core takes no time, so nothing falls between a record and its being applied. Here anything
 * may: another fence or verdict, a command, an operation, or a crash. The dead run on as zombies.
 */
class ReassignmentModelTest {
  private static final int SERVERS = 10;
  private static final int SEEDS = Integer.getInteger("refloat.seeds", 300);

  @Test
  void noOrderOfEventsLosesAWriteOrGivesAShardTwoOwners() {
    int ahead = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        ahead += new Run(seed).play();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(ahead)
        .as("runs with two fences logged ahead of the state")
        .isGreaterThan(SEEDS / 10);
  }

  private record Append(Batch<Effect> batch, long nextEpoch) {}

  private static final class Run {
    private final InstantWorld outside = new InstantWorld();
    private final SharedStorage storage =
        new WorldStorage(outside.world, new MemoryStorage(outside));
    private final SilenceFeed silence = new SilenceFeed();
    private final List<StandIn> servers = new ArrayList<>();
    private final Deque<Append> appending = new ArrayDeque<>();
    private final Rig<ClusterState, ClusterChange, Effect> rig;
    private final List<ShardCommand> premature = new ArrayList<>();
    private final SplittableRandom random;
    private @Nullable CoordinatorLeader leader;
    private int verdictsLeft = 3;
    private long durableBelowEpoch;

    Run(int seed) {
      random = new SplittableRandom(seed);
      rig = new Rig<>(new ClusterDomain(), this::lead);
    }

    /** Returns 1 if two fences were ever waiting to be applied, and else 0. */
    int play() {
      rig.engine().post(this::createCluster);
      settle();
      outside.threadsTakeAMoment = true;
      durableBelowEpoch = nextEpoch();
      outside.world.stalling = this::checkEpochOf;
      int failuresInTen = random.nextInt(4);
      servers.forEach(
          it -> it.failing = _ -> outside.threadsTakeAMoment && random.nextInt(10) < failuresInTen);
      boolean wasAhead = false;
      for (int event = 0; event < 1_500; event++) {
        happen(random.nextInt(1_000));
        wasAhead |= fencesUnapplied() > 1;
      }
      outside.threadsTakeAMoment = false;
      silence.publish(SilentNodes.NONE);
      settle();
      List<ShardState> live = rig.view().state().image().shardsByVersion();
      rig.crash();
      assertThat(rig.view().state().image().shardsByVersion()).as("the replay").isEqualTo(live);
      return wasAhead ? 1 : 0;
    }

    private void happen(int draw) {
      if (draw < 2) {
        Stream.ofNullable(appending.poll())
            .filter(_ -> random.nextBoolean())
            .forEach(this::persist);
        appending.clear();
        rig.crash();
      } else if (draw < 14) {
        suspectOrGiveUp();
      } else if (draw < 20) {
        Refusable operation = anyOperation();
        rig.engine().post(it -> it.submit(operation));
      } else if (draw < 25) {
        passTime(ofMillis(random.nextInt(400)));
      } else if (draw < 50) {
        servers.get(random.nextInt(SERVERS)).write();
      } else if (draw < 400) {
        outside.answerOne(random);
      } else if (draw < 600) {
        commitOne();
      } else {
        work();
      }
    }

    private void work() {
      rig.next(1).ifPresent(it -> appending.add(new Append(it, nextEpoch())));
    }

    private void suspectOrGiveUp() {
      Set<String> suspects = silence.current().suspected();
      if (!suspects.equals(silence.current().lost()) && verdictsLeft-- > 0) {
        silence.publish(new SilentNodes(suspects, suspects, Set.of(), Set.of()));
        if (random.nextBoolean()) {
          work();
          silence.publish(SilentNodes.NONE); // they answer again, just too late
        }
      } else {
        Set<String> next =
            Stream.of(anyServer() + ":1", anyServer() + ":1").collect(Collectors.toSet());
        silence.publish(new SilentNodes(next, Set.of(), Set.of(), Set.of()));
      }
    }

    private Refusable anyOperation() {
      RowKey key = ClusterScenario.key((char) random.nextInt('a', 'u') + "m");
      return switch (random.nextInt(5)) {
        case 0 -> new SplitShard("t", key);
        case 1 -> new MergeShards("t", key);
        case 2 -> new MaintainTable("t", false);
        default -> new MoveShard("t", key, anyServer());
      };
    }

    private String anyServer() {
      return "s" + random.nextInt(1, SERVERS + 1);
    }

    private long fencesUnapplied() {
      return unapplied().stream().filter(ClusterChange.LogBequeathed.class::isInstance).count();
    }

    private Collection<ClusterChange> unapplied() {
      return ((Transaction<ClusterState, ?, ?>) rig.view())
          .unapplied().stream().map(ClusterChange.class::cast).toList();
    }

    private long nextEpoch() {
      return new LoggedState(rig.view().state(), unapplied()).nextEpoch();
    }

    private void persist(Append append) {
      rig.persist(append.batch());
      durableBelowEpoch = append.nextEpoch();
    }

    /** Stalls nothing. */
    private boolean checkEpochOf(ShardCommand command) {
      if (outside.threadsTakeAMoment && command.getEpoch() >= durableBelowEpoch) {
        premature.add(command);
      }
      return false;
    }

    private void commitOne() {
      if (!appending.isEmpty()) {
        persist(appending.getFirst());
        rig.release(appending.removeFirst().batch());
      }
    }

    private void passTime(Duration time) {
      outside.pass(time);
      Duration until = rig.view().clock().plus(time);
      while (rig.view().clock().compareTo(until) < 0) {
        rig.skipAhead(until);
      }
    }

    private void settle() {
      while (!appending.isEmpty()) {
        commitOne();
      }
      rig.run();
      for (int step = 0; step < 400 && !isAtRest(); step++) {
        passTime(ofMillis(100));
        rig.run();
      }
      assertThat(rig.bugs()).isEmpty();
      assertThat(premature).as("commands whose epochs were not durable").isEmpty();
      outside.world.check();
      assertThat(Invariants.violations(rig.view().state().image())).isEmpty();
      assertThat(isAtRest()).as("everything serves").isTrue();
      assertThat(outside.world.shardsServed()).isEqualTo(rig.view().state().shards().size());
    }

    private boolean isAtRest() {
      View<ClusterState> view = rig.view();
      return view.running() + view.queued() == 0
          && view.state().shards().stream().allMatch(ShardState::isSettled);
    }

    private void createCluster(Transaction<ClusterState, ClusterChange, Effect> transaction) {
      for (int i = 1; i <= SERVERS; i++) {
        var address = new Address("s" + i, 1);
        transaction.change(new ClusterChange.ServerJoined("s" + i, "r" + i, address, i));
        transaction.change(new ClusterChange.ServerReady(new IncarnationId(i)));
        servers.add(outside.world.join(i, it -> requireNonNull(leader).membership.recordFiles(it)));
        outside.serve(address, servers.getLast());
      }
      List<RowKey> keys =
          IntStream.range('b', 'u')
              .mapToObj(it -> ClusterScenario.key(Character.toString(it)))
              .toList();
      transaction.submit(new CreateTable("t", ClusterScenario.FAMILIES, keys));
    }

    private CoordinatorLeader lead(Engine<ClusterState, ClusterChange, Effect> engine) {
      leader = BareLeader.of(engine, outside, outside, storage, silence);
      return leader;
    }
  }
}
