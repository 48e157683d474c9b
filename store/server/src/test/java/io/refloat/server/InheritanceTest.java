package io.refloat.server;

import static io.refloat.protocol.control.CommandResult.State.DONE;
import static io.refloat.protocol.control.CommandResult.State.FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.CommandResult.State;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.protocol.control.Stretch;
import io.refloat.protocol.data.Outcome;
import io.refloat.server.Testbed.Gate;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Heirs take their edits straight from a fenced log, whatever becomes of the splitters. */
class InheritanceTest {
  /** An entry each, which makes several stretches. */
  private static final int ROWS = 200;

  private static final int SHARDS = 4;

  @Test
  void anHeirReadsAShortTailOnceForAllItsShardsAndWritesNothing() {
    Testbed.run(
        3,
        bed -> {
          TestServer heir = bed.server("heir");
          Loss loss = lose(bed, "v");
          var stored = bed.stored("");

          assertThat(open(heir, loss.shards(), loss.log()).join()).containsOnly(DONE);

          assertThat(bed.stored("")).isEqualTo(stored);
          assertWhole(heir, loss.shards());
          assertThat(heir.inspect().getLogBytesSplit()).isEqualTo(loss.bytes());
          assertThat(heir.inspect().getEditsReplayed())
              .as("the flushed half of one shard is left out")
              .isEqualTo(SHARDS * ROWS - ROWS / 2);
        });
  }

  @Test
  void splittersShareALongTailAndReadEachStretchOnceForAllHeirs() {
    Testbed.run(
        3,
        bed -> {
          TestServer first = bed.server("first");
          TestServer second = bed.server("second");
          TestServer bystander = bed.server("bystander");
          Loss loss = lose(bed, "v", first, second, bystander);

          var opened = open(first, loss.shards().subList(0, 2), loss.log());
          assertThat(open(second, loss.shards().subList(2, 4), loss.log()).join())
              .containsOnly(DONE);
          assertThat(opened.join()).containsOnly(DONE);

          assertWhole(first, loss.shards().subList(0, 2));
          assertWhole(second, loss.shards().subList(2, 4));
          List<Long> shares =
              Stream.of(first, second, bystander)
                  .map(it -> it.inspect().getLogBytesSplit())
                  .toList();
          assertThat(shares).doesNotContain(0L);
          assertThat(shares.stream().mapToLong(Long::longValue).sum()).isEqualTo(loss.bytes());
        });
  }

  @Test
  void anHeirThatWasWarnedHasItsEditsBeforeItsCommand() {
    Testbed.run(
        3,
        bed -> {
          TestServer heir = bed.server("heir");
          TestServer splitter = bed.server("splitter");
          Loss loss = lose(bed, "v", splitter);
          warn(heir, loss.shards(), loss.log());
          splitter.node().kill();

          assertThat(open(heir, loss.shards(), loss.log()).join()).containsOnly(DONE);
          assertWhole(heir, loss.shards());
          assertThat(heir.inspect().getLogBytesSplit()).isZero();
        });
  }

  @Test
  void editsThatWereFetchedForAPlanThatChangedAreFetchedAgain() {
    Testbed.run(
        3,
        bed -> {
          TestServer warned = bed.server("warned");
          TestServer other = bed.server("other");
          Loss loss = lose(bed, "v", bed.server("splitter"));
          warn(warned, loss.shards().subList(0, 2), loss.log());

          assertThat(open(warned, loss.shards().subList(1, 4), loss.log()).join())
              .containsOnly(DONE);
          assertThat(open(other, loss.shards().subList(0, 1), loss.log()).join())
              .containsOnly(DONE);
          assertWhole(warned, loss.shards().subList(1, 4));
          assertWhole(other, loss.shards().subList(0, 1));
        });
  }

  /** As a coordinator does while their owner is only a suspect. */
  private static void warn(TestServer heir, List<ShardRecord> shards, DeadLog log)
      throws InterruptedException {
    var to = PrepareRequest.newBuilder().setTo(heir.addressee()).setOwner(log.getIncarnation());
    var draft = to.clone().addAllOpens(shards.stream().map(ShardRecord::open).toList());
    heir.send(HostingGrpc.getPrepareMethod(), draft.build()).join();
    heir.send(HostingGrpc.getPrepareMethod(), to.setSealed(log).build()).join();
    heir.bed().sleep(Duration.ofMillis(200));
  }

  /** Hazard 11: a splitter that is lost in the middle of a stretch leaves nothing half done. */
  @ParameterizedTest
  @ValueSource(strings = {"killed", "paused", "stuck"})
  void aLostSplitterIsOvertakenByTheNext(String fate) {
    Testbed.run(
        2,
        bed -> {
          TestServer heir = bed.server("heir");
          TestServer lost = bed.server("lost");
          TestServer next = bed.server("next");
          Loss loss = lose(bed, "v", lost, next);
          var reads = new Gate(Call.READ_LOG, StorageLayout.SERVER_LOGS);
          lost.storage().inject(reads);

          var opened = open(heir, loss.shards(), loss.log());
          bed.await("it has begun to read", reads::isHolding);
          switch (fate) {
            case "killed" -> lost.node().kill();
            case "paused" -> lost.node().pause();
            default -> {}
          }

          assertThat(opened.join()).containsOnly(DONE);
          assertWhole(heir, loss.shards());
          assertThat(next.inspect().getLogBytesSplit()).isEqualTo(loss.bytes());
        });
  }

  /** As when a full network holds up every reply, or a full storage every read: the heir's too. */
  @ParameterizedTest
  @CsvSource({"silent, 8", "working, 16", "silent, 40", "working, 40"})
  void splittersAreNotLeftWhileTheHeirCouldDoNoBetter(String how, int seconds) {
    Testbed.run(
        2,
        bed -> {
          TestServer heir = bed.server("heir");
          List<TestServer> splitters = List.of(bed.server("first"), bed.server("second"));
          Loss loss = lose(bed, "v", splitters.toArray(TestServer[]::new));
          var reads = new Gate(Call.READ_LOG, StorageLayout.SERVER_LOGS);
          splitters.forEach(splitter -> splitter.storage().inject(reads));
          heir.storage().inject(reads);
          open(heir, loss.shards(), loss.log());
          bed.await("they have begun to read", reads::isHolding);
          List<TestServer> silent = how.equals("silent") ? splitters : List.of();
          silent.forEach(splitter -> splitter.node().pause());
          bed.sleep(Duration.ofSeconds(seconds));
          silent.forEach(splitter -> splitter.node().resume());
          reads.open();

          bed.await("all are open", () -> heir.inspect().getOpenShards() == SHARDS);
          assertWhole(heir, loss.shards());
          assertThat(heir.inspect().getLogBytesSplit()).isLessThanOrEqualTo(loss.longestStretch());
        });
  }

  /**
   * A stretch takes two reads, so each splitter has one ready after 12 s and the other after 26.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void splittersThatAllCreepAreWaitedForOnlyIfTheHeirsOwnReadsCreepToo(boolean heirCreeps) {
    Testbed.run(
        2,
        bed -> {
          TestServer heir = bed.server("heir");
          TestServer[] splitters = {bed.server("first"), bed.server("second")};
          Loss loss = lose(bed, "v", splitters);
          Stream.of(splitters).forEach(InheritanceTest::slowDownReadsOfLogs);
          if (heirCreeps) {
            slowDownReadsOfLogs(heir);
          }

          var opened = open(heir, loss.shards(), loss.log());
          bed.sleep(Duration.ofSeconds(heirCreeps ? 25 : 4));
          assertThat(opened.isDone()).isEqualTo(!heirCreeps);
          assertThat(opened.join()).containsOnly(DONE);
          assertWhole(heir, loss.shards());
          if (heirCreeps) {
            assertThat(heir.inspect().getLogBytesSplit()).isZero();
          } else {
            assertThat(heir.inspect().getLogBytesSplit()).isGreaterThan(loss.longestStretch());
          }
        });
  }

  private static void slowDownReadsOfLogs(TestServer server) {
    var reads = new AtomicInteger();
    server
        .storage()
        .inject(
            (call, _) ->
                call == Call.READ_LOG
                    ? new Fate.Succeed(
                        Duration.ofSeconds(reads.incrementAndGet() == 2 ? 20 : 6), Duration.ZERO)
                    : Fate.PROMPT);
  }

  @Test
  void anHeirWhoseSplittersAllFallSilentReadsTheLogItselfInGoodTime() {
    Testbed.run(
        2,
        bed -> {
          TestServer heir = bed.server("heir");
          TestServer[] splitters = {bed.server("first"), bed.server("second"), bed.server("third")};
          Loss loss = lose(bed, "v", splitters);
          Stream.of(splitters).forEach(splitter -> splitter.node().pause());

          var opened = open(heir, loss.shards(), loss.log());
          bed.sleep(Duration.ofSeconds(15));

          assertThat(opened.getNow(List.of())).containsOnly(DONE);
          assertWhole(heir, loss.shards());
        });
  }

  @Test
  void anHeirWithNoSplitterLeftReadsTheLogItself() {
    Testbed.run(
        2,
        bed -> {
          TestServer heir = bed.server("heir");
          TestServer splitter = bed.server("splitter");
          Loss loss = lose(bed, "v", splitter);
          splitter.node().kill();

          assertThat(open(heir, loss.shards(), loss.log()).join()).containsOnly(DONE);
          assertWhole(heir, loss.shards());
        });
  }

  @Test
  void aSplitterReadsAgainWhatItGaveToAnHeirThatHasDied() {
    Testbed.run(
        2,
        bed -> {
          TestServer heir = bed.server("heir");
          TestServer splitter = bed.server("splitter");
          Loss loss = lose(bed, "v", splitter);
          open(heir, loss.shards(), loss.log()).join();
          ShardRecord shard = loss.shards().getFirst();
          heir.put(shard, "r000", "later");
          heir.node().kill();

          TestServer third = bed.server("third");
          DeadLog second = bed.bequeath(heir.incarnation());
          assertThat(open(third, loss.shards(), loss.log(), second).join()).containsOnly(DONE);

          assertWhole(third, loss.shards());
          assertThat(third.valueOf(shard, "r000")).isEqualTo("later");
          assertThat(splitter.inspect().getLogBytesSplit()).isEqualTo(2 * loss.bytes());
        });
  }

  /** Hazard 7: a read that fails in mid-log fails the open, which may be sent again. */
  @Test
  void aFailedReadIsNeverTakenForTheEndOfTheLog() {
    Testbed.run(
        2,
        bed -> {
          TestServer heir = bed.server("heir");
          Loss loss = lose(bed, "v");
          var reads = new AtomicInteger();
          heir.storage()
              .inject(
                  (call, _) ->
                      call == Call.READ_LOG && reads.incrementAndGet() > 2
                          ? new Fate.Refuse()
                          : Fate.PROMPT);
          assertThat(open(heir, loss.shards(), loss.log()).join()).containsOnly(FAILED);

          heir.storage().inject(Faults.NONE);
          assertThat(open(heir, loss.shards(), loss.log()).join()).containsOnly(DONE);
          assertWhole(heir, loss.shards());
        });
  }

  @Test
  void aTailThatIsMissingOrLacksAStretchFailsTheOpen() {
    Testbed.run(
        1,
        bed -> {
          TestServer heir = bed.server("heir");
          Loss loss = lose(bed, "v");
          List<ShardRecord> unflushed = loss.shards().subList(1, SHARDS);

          assertThat(open(heir, unflushed).join()).containsOnly(FAILED);
          for (int stretch : List.of(0, 1)) {
            DeadLog lacking = loss.log().toBuilder().removeTail(stretch).build();
            assertThat(open(heir, unflushed, lacking).join()).containsOnly(FAILED);
          }
        });
  }

  @Test
  void aLogFarLargerThanTheHeirsMemoryIsFetchedAsItIsReplayed() {
    Testbed.run(
        1,
        bed -> {
          TestServer heir = bed.server("heir", settings -> settings.withHeap(1 << 20));
          String value = "x".repeat(8_000);
          Loss loss = lose(bed, value, bed.server("splitter"));

          assertThat(open(heir, loss.shards(), loss.log()).join()).containsOnly(DONE);

          assertThat(heir.inspect().getMemoryTableBytes()).isLessThan(1 << 20);
          for (ShardRecord shard : loss.shards()) {
            rows().forEach(row -> assertThat(heir.valueOf(shard, row)).isEqualTo(value));
          }
        });
  }

  @Test
  void bequestsAreFlushedUnaskedAfterAWhileEvenIfTheyHeldNothing() {
    Testbed.runWithShard(
        2,
        (bed, server, written) -> {
          TestServer heir = bed.server("heir");
          List<ShardRecord> shards = List.of(written, bed.newShardOn(server));
          server.put(written, "r", "v");
          server.node().kill();
          open(heir, shards, bed.bequeath(server.incarnation())).join();

          bed.sleep(Duration.ofSeconds(2));
          assertThat(shards).noneMatch(shard -> shard.bequests.isEmpty());
          bed.await("all are flushed", () -> shards.stream().allMatch(it -> it.bequests.isEmpty()));
          assertThat(shards).extracting(shard -> shard.files.size()).containsExactly(1, 0);
        });
  }

  @Test
  void bequestsAreFlushedNoFasterThanOneASecondHoweverSmall() {
    Testbed.runWithShard(
        2,
        (bed, server, first) -> {
          TestServer heir = bed.server("heir");
          List<ShardRecord> shards = List.of(first, bed.newShardOn(server), bed.newShardOn(server));
          shards.forEach(shard -> server.put(shard, "r", "v"));
          server.node().kill();
          open(heir, shards, bed.bequeath(server.incarnation())).join();

          bed.await("one is flushed", () -> shards.stream().anyMatch(it -> it.bequests.isEmpty()));
          bed.sleep(Duration.ofMillis(1_500));

          assertThat(shards).filteredOn(shard -> shard.bequests.isEmpty()).hasSize(2);
        });
  }

  private record Loss(List<ShardRecord> shards, DeadLog log) {
    long bytes() {
      return log.getTailList().stream().mapToLong(Stretch::getBytes).sum();
    }

    long longestStretch() {
      return log.getTailList().stream().mapToLong(Stretch::getBytes).max().orElseThrow();
    }
  }

  /** Kills a server that has written every row to every shard, and flushed the first half way. */
  private static Loss lose(Testbed bed, String value, TestServer... splitters) throws Exception {
    TestServer server = bed.server("a");
    List<ShardRecord> shards = Stream.generate(() -> bed.newShardOn(server)).limit(SHARDS).toList();
    for (String row : rows()) {
      if (row.equals(rows().get(ROWS / 2))) {
        server.obey(shards.getFirst().flush(1));
      }
      var batch = shards.stream().map(shard -> bed.changes.put(shard, row, value)).toList();
      assertThat(server.writeAll(batch).join()).noneMatch(Outcome::hasRefusal);
    }
    server.node().kill();
    return new Loss(shards, bed.bequeath(server.incarnation(), splitters));
  }

  private static CompletableFuture<List<State>> open(
      TestServer heir, List<ShardRecord> shards, DeadLog... logs) {
    var request = heir.request().addAllDeadLogs(List.of(logs)).setWaitMillis(30_000);
    shards.forEach(shard -> request.addCommands(heir.bed().assign(shard, heir).open()));
    return heir.send(HostingGrpc.getCommandMethod(), request.build())
        .thenApply(reply -> reply.getResultsList().stream().map(CommandResult::getState).toList());
  }

  private static void assertWhole(TestServer heir, List<ShardRecord> shards) {
    shards.forEach(shard -> assertThat(heir.rowsOf(shard)).isEqualTo(rows()));
  }

  private static List<String> rows() {
    return IntStream.range(0, ROWS).mapToObj("r%03d"::formatted).toList();
  }
}
