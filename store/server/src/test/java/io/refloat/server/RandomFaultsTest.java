package io.refloat.server;

import static io.refloat.server.Testbed.NEVER;
import static io.refloat.server.Testbed.flushingAt;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.simulation.Links;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Counters under moves, flushes, compactions, trims, pauses and fences, while calls are delayed and
 * doubled and files fail to be written. Each counter has one client, which knows what it must hold.
 */
class RandomFaultsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 15);

  @Test
  void everyIncrementCountsOnceAndNoReadIsStale() {
    Testbed.run(SEEDS, bed -> new Storm(bed).blow());
  }

  @Test
  void theSameSeedGivesTheSameRun() {
    Simulation.Script script = simulation -> new Storm(new Testbed(simulation)).blow();
    assertThat(Simulation.run(1, script)).isEqualTo(Simulation.run(1, script));
  }

  private static final class Storm {
    private static final int SHARDS = 4;
    private static final int FAULTS = 12;

    private final Testbed bed;
    private final List<TestServer> servers = new ArrayList<>();
    private final List<ShardRecord> shards = new ArrayList<>();
    private boolean over;

    Storm(Testbed bed) {
      this.bed = bed;
    }

    void blow() throws Exception {
      for (String name : List.of("a", "b", "c")) {
        TestServer server = bed.server(name, flushingAt(1 << 20, 6_000, 1_500, NEVER));
        Faults slow = Faults.random(server.node(), ofMillis(3), 0);
        Faults failing = Faults.random(server.node(), ofMillis(30), 0.2);
        server
            .storage()
            .inject((call, path) -> (isFlush(call, path) ? failing : slow).fateOf(call, path));
        servers.add(server);
      }
      var clients = new ArrayList<CompletableFuture<Long>>();
      for (int i = 0; i < SHARDS; i++) {
        ShardRecord shard = bed.newShardOn(any(servers));
        shards.add(shard);
        clients.add(startCounting(shard, "m"));
        clients.add(startCounting(shard, "n"));
      }
      bed.simulation.links().set(new Links.Weather(0, 0.05, 0.02, ofMillis(300)));
      for (int i = 0; i < FAULTS; i++) {
        bed.sleep(ofMillis(bed.simulation.random().nextInt(700)));
        strike();
      }
      over = true;
      bed.await("the clients end", () -> clients.stream().allMatch(CompletableFuture::isDone));
      assertThat(clients).allMatch(count -> count.join() > 0);
    }

    private static boolean isFlush(Call call, String path) {
      return call == Call.COMMIT_FILE && path.startsWith("sorted/");
    }

    private void strike() throws InterruptedException {
      ShardRecord shard = any(shards);
      TestServer owner = hostOf(shard);
      if (bed.simulation.random().nextBoolean()) {
        bed.await("it closes", () -> owner.command(shard.close()) == CommandResult.State.DONE);
        TestServer next = any(servers);
        next.obey(bed.assign(shard, next).open());
        return;
      }
      long dead = shard.owner;
      if (bed.simulation.random().nextBoolean()) {
        owner.node().pause();
      }
      bed.recover(dead, any(servers.stream().filter(server -> !server.equals(owner)).toList()));
      bed.sleep(ofMillis(bed.simulation.random().nextInt(200)));
      owner.node().resume();
      bed.await("it has joined again", () -> owner.incarnation() > dead);
    }

    private CompletableFuture<Long> startCounting(ShardRecord shard, String row) {
      var total = new CompletableFuture<Long>();
      bed.simulation.driver().start("client", () -> total.complete(count(shard, row)));
      return total;
    }

    /** Asks any server, owner or not, so that a zombie gets its share of requests. */
    private long count(ShardRecord shard, String row) {
      long count = 0;
      while (!over) {
        Change increment = bed.changes.increment(shard, row, 1);
        Outcome outcome;
        do {
          outcome = answerTo(any(servers).writeLater(increment));
        } while (outcome == null || outcome.hasRefusal());
        assertThat(outcome.getCounters(0)).isEqualTo(++count);
        for (TestServer server : servers) {
          Got got = answerTo(server.readLater(shard, row));
          if (got != null && !got.hasRefusal()) {
            assertThat(got.getRow().getCells(0).getValue().asReadOnlyByteBuffer().getLong())
                .isEqualTo(count);
          }
        }
      }
      return count;
    }

    private <T> @Nullable T answerTo(CompletableFuture<T> call) {
      try {
        return bed.simulation.driver().await(call, ofMillis(100));
      } catch (ExecutionException | TimeoutException e) {
        return null;
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }

    private TestServer hostOf(ShardRecord shard) {
      return servers.stream()
          .filter(server -> server.incarnation() == shard.owner)
          .findFirst()
          .orElseThrow();
    }

    private <T> T any(List<T> choices) {
      return choices.get(bed.simulation.random().nextInt(choices.size()));
    }
  }
}
