package io.refloat.server;

import static io.refloat.protocol.data.Refusal.Reason.OVERLOADED;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Origin;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.ScanReply;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What clients have saved up during an outage arrives all at once. */
class ReadBacklogTest {
  private static final Duration CLIENTS_TIMEOUT = Duration.ofSeconds(5);

  @Test
  void readsThatWouldOutlastTheirCallersAreRefusedRatherThanServedToNobody() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          // Every read waits for an append.
          var slowly = new Fate.Succeed(ofMillis(250), ofMillis(250));
          server.storage().inject(Faults.on(Call.APPEND, "", slowly));
          bed.sleep(Duration.ofSeconds(2));
          Duration sent = bed.simulation.elapsed();

          var scans = Stream.generate(() -> server.scanLater(shard)).limit(3_000).toList();
          List<ScanReply> replies = scans.stream().map(CompletableFuture::join).toList();

          assertThat(bed.simulation.elapsed().minus(sent)).isLessThan(CLIENTS_TIMEOUT);
          assertThat(replies)
              .anyMatch(reply -> reply.getRowsCount() == 1)
              .allMatch(it -> it.getRowsCount() == 1 || it.getRefusal().getReason() == OVERLOADED);
          assertThat(server.rowsOf(shard)).containsExactly("r");
        });
  }

  @Test
  void whenAppendsAreSlowAllWaitingReadsShareOne() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          var slowly = new Fate.Succeed(ofMillis(250), ofMillis(250));
          server.storage().inject(Faults.on(Call.APPEND, "", slowly));
          bed.sleep(Duration.ofSeconds(2));

          var scans = Stream.generate(() -> server.scanLater(shard)).limit(1_000).toList();

          assertThat(scans).allMatch(scan -> scan.join().getRowsCount() == 1);
        });
  }

  @Test
  void aBatchOfGetsWaitsForSlowStorageSideBySide() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          var batch = ReadRequest.newBuilder();
          for (int i = 0; i < 100; i++) {
            server.put(shard, "r" + i, "v".repeat(8_000));
            batch.addGetsBuilder().setShardId(shard.id).setRow(ByteString.copyFromUtf8("r" + i));
          }
          bed.move(shard, server, server);
          var slowly = new Fate.Succeed(ofMillis(50), ofMillis(50));
          server.storage().inject(Faults.on(Call.READ_FILE, "", slowly));

          ReadReply reply = server.send(DataGrpc.getReadMethod(), batch.build()).join();

          assertThat(reply.getResultsList()).noneMatch(Got::hasRefusal);
        });
  }

  @Test
  void aBacklogOfColdGetsIsFetchedHundredsAtATimeAndNoneIsRefused() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          var batch = ReadRequest.newBuilder();
          for (int i = 1_000; i < 1_800; i++) {
            server.put(shard, "r" + i, "v");
            server.put(shard, "r" + i + "-filler", "v".repeat(9_000));
            batch.addGetsBuilder().setShardId(shard.id).setRow(ByteString.copyFromUtf8("r" + i));
          }
          bed.move(shard, server, server);
          // With the indexes cached, a row is one read, and the batch is three waves of them.
          for (int i = 1_000; i < 1_800; i += 50) {
            server.readLater(shard, "r" + i).join();
          }
          var slowly = new Fate.Succeed(ofMillis(600), ofMillis(600));
          server.storage().inject(Faults.on(Call.READ_FILE, "", slowly));
          Duration sent = bed.simulation.elapsed();

          ReadReply reply = server.send(DataGrpc.getReadMethod(), batch.build()).join();

          assertThat(reply.getResultsList()).allMatch(Got::hasRow);
          assertThat(bed.simulation.elapsed().minus(sent)).isLessThan(ofMillis(3 * 1_200 + 300));
        });
  }

  @Test
  void aGetOfAnInheritedShardPassesTheColdGetsThatItsHeirHadBefore() {
    Testbed.runWithShard(
        1,
        (bed, heir, shard) -> {
          TestServer dead = bed.server("dead");
          ShardRecord orphan = bed.newShardOn(dead);
          dead.put(orphan, "r", "v".repeat(9_000));
          dead.put(orphan, "s", "v".repeat(90_000));
          dead.obey(orphan.flush(1));
          var backlog = ReadRequest.newBuilder();
          for (int i = 1_000; i < 2_000; i++) {
            heir.put(shard, "r" + i, "v");
            heir.put(shard, "r" + i + "-filler", "v".repeat(9_000));
            backlog.addGetsBuilder().setShardId(shard.id).setRow(ByteString.copyFromUtf8("r" + i));
          }
          bed.move(shard, heir, heir);
          dead.node().kill();
          bed.recover(dead.incarnation(), heir);
          var slowly = new Fate.Succeed(ofMillis(200), ofMillis(200));
          heir.storage().inject(Faults.on(Call.READ_FILE, "", slowly));
          var ofBystanders = heir.send(DataGrpc.getReadMethod(), backlog.build());
          bed.sleep(ofMillis(50));

          assertThat(heir.read(orphan, "r").hasRow()).isTrue();
          assertThat(ofBystanders).isNotDone();
        });
  }

  @Test
  void theRepliesOfAServerThatShedsSayWhatShareItWants() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          var flood = ReadRequest.newBuilder().setAcceptsParts(true);
          flood.addGetsBuilder().setShardId(shard.id).setRow(ByteString.copyFromUtf8("r"));
          flood.setOrigin(Origin.newBuilder().addWaited(3_000).setOffered(100));
          ReadReply reply = server.send(DataGrpc.getReadMethod(), flood.build()).join();
          assertThat(reply.getProgress().hasAdvice()).isFalse();

          for (int i = 0; i < 40; i++) {
            bed.sleep(ofMillis(50));
            reply = server.send(DataGrpc.getReadMethod(), flood.build()).join();
          }

          assertThat(reply.getProgress().getAdvice().getWantedPerMille()).isBetween(1, 100);
        });
  }

  @Test
  void aBacklogOfGetsThatOutgrowsTheCacheFetchesEachRowOnce() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withHeap(64 << 20));
          ShardRecord shard = bed.newShardOn(server);
          var batches = new ArrayList<ReadRequest.Builder>();
          for (int i = 0; i < 1_024; i++) {
            String row = "r" + (1_000 + i);
            server.put(shard, row, "v" + i);
            server.put(shard, row + "-filler", "v".repeat(17_000));
            if (i % 128 == 0) {
              batches.add(ReadRequest.newBuilder());
            }
            var key = ByteString.copyFromUtf8(row);
            batches.getLast().addGetsBuilder().setShardId(shard.id).setRow(key);
          }
          bed.move(shard, server, server);
          AtomicInteger fetches = slowFetchesOf(server, ofMillis(10));

          var replies =
              batches.stream()
                  .map(it -> server.send(DataGrpc.getReadMethod(), it.build()))
                  .toList();

          assertThat(replies.stream().flatMap(reply -> reply.join().getResultsList().stream()))
              .map(got -> got.hasRow() ? got.getRow().getCells(0).getValue().toStringUtf8() : "")
              .isEqualTo(IntStream.range(0, 1_024).mapToObj(i -> "v" + i).toList());
          assertThat(fetches).as("the rows, and a few indexes").hasValueLessThan(1_200);
        });
  }

  @Test
  void aBatchOfLargeAndSmallRowsIsAnsweredInItsOrder() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          List<Integer> sizes = List.of(1, 300_000, 2, 200_000, 3);
          var batch = ReadRequest.newBuilder();
          for (int size : sizes) {
            server.put(shard, "r" + size, "v".repeat(size));
            batch.addGetsBuilder().setShardId(shard.id).setRow(ByteString.copyFromUtf8("r" + size));
          }
          bed.move(shard, server, server);

          ReadReply reply = server.send(DataGrpc.getReadMethod(), batch.build()).join();

          assertThat(reply.getResultsList())
              .map(got -> got.getRow().getCells(0).getValue().size())
              .isEqualTo(sizes);
        });
  }

  @Test
  void aBatchOfIncrementsWaitsForSlowStorageSideBySide() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          var increments = new ArrayList<Change>();
          for (int i = 0; i < 100; i++) {
            server.write(bed.changes.increment(shard, "r" + i, i));
            server.put(shard, "r" + i + "-filler", "v".repeat(20_000));
            increments.add(bed.changes.increment(shard, "r" + i, 1));
          }
          bed.move(shard, server, server);
          var slowly = new Fate.Succeed(ofMillis(50), ofMillis(50));
          server.storage().inject(Faults.on(Call.READ_FILE, "", slowly));

          assertThat(server.writeAll(increments).join())
              .map(outcome -> outcome.hasRefusal() ? -1 : outcome.getCounters(0))
              .isEqualTo(LongStream.rangeClosed(1, 100).boxed().toList());
        });
  }

  @Test
  void rowsThatTakeLongToComeCostTheirBatchNeitherItsPutsNorItsIncrements() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          var batch = new ArrayList<Change>();
          for (int i = 0; i < 10; i++) {
            server.write(bed.changes.increment(shard, "r" + i, 1));
            server.put(shard, "r" + i + "-filler", "v".repeat(20_000));
          }
          for (int i = 0; i < 500; i++) {
            batch.add(
                i % 50 == 0
                    ? bed.changes.increment(shard, "r" + i / 50, 1)
                    : bed.changes.put(shard, "p" + i, "v"));
          }
          bed.move(shard, server, server);
          slowFetchesOf(server, ofMillis(600));

          assertThat(server.writeAll(batch).join()).noneMatch(Outcome::hasRefusal);
        });
  }

  @Test
  void aPutDoesNotOvertakeAnIncrementOfItsOwnRow() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          server.write(bed.changes.increment(shard, "r", 1));
          bed.move(shard, server, server);
          var batch =
              List.of(bed.changes.increment(shard, "r", 1), bed.changes.put(shard, "r", "text"));

          assertThat(server.writeAll(batch).join().getFirst().getCountersList())
              .containsExactly(2L);
          assertThat(server.valueOf(shard, "r")).isEqualTo("text");
        });
  }

  @Test
  void aRowThatIsInSeveralFilesIsFetchedFromAllAtOnce() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          var batch = ReadRequest.newBuilder();
          for (int i = 0; i < 5; i++) {
            batch.addGetsBuilder().setShardId(shard.id).setRow(ByteString.copyFromUtf8("r"));
          }
          for (int file = 0; file < 3; file++) {
            server.put(shard, "r", "v" + file);
            bed.move(shard, server, server);
          }
          var slowly = new Fate.Succeed(ofMillis(25), ofMillis(25));
          server.storage().inject(Faults.on(Call.READ_FILE, "", slowly));
          Duration sent = bed.simulation.elapsed();

          ReadReply reply = server.send(DataGrpc.getReadMethod(), batch.build()).join();

          assertThat(reply.getResultsList()).noneMatch(Got::hasRefusal);
          assertThat(bed.simulation.elapsed().minus(sent)).isLessThan(ofMillis(300));
        });
  }

  @Test
  void aCrowdOfReadsOnAColdShardFetchesEachBlockOnce() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          bed.move(shard, server, server);
          AtomicInteger fetches = slowFetchesOf(server, ofMillis(20));

          var reads = Stream.generate(() -> server.readLater(shard, "r")).limit(100).toList();

          assertThat(reads).allMatch(read -> read.join().getRow().getCellsCount() == 1);
          assertThat(fetches).as("the cells, as the indexes came with the footer").hasValue(1);
        });
  }

  /** Slows the server's reads of files, and counts them. */
  static AtomicInteger slowFetchesOf(TestServer server, Duration eachWay) {
    var fetches = new AtomicInteger();
    var slowly = new Fate.Succeed(eachWay, eachWay);
    server
        .storage()
        .inject(
            (call, _) -> {
              fetches.addAndGet(call == Call.READ_FILE ? 1 : 0);
              return call == Call.READ_FILE ? slowly : Fate.PROMPT;
            });
    return fetches;
  }
}
