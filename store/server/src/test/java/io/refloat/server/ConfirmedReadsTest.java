package io.refloat.server;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.protocol.data.Refusal.Reason.NOT_SERVING;
import static io.refloat.protocol.data.Refusal.Reason.OVERLOADED;
import static io.refloat.protocol.data.Refusal.Reason.UNCERTAIN;
import static io.refloat.server.Testbed.PLENTY;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Timeouts;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.Selection;
import io.refloat.server.Testbed.Gate;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.storage.FencedLog;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** Reads, and what keeps a replaced server from answering them. */
class ConfirmedReadsTest {
  /** Hazard 12, and the brief's server that wakes after 90 s in the middle of a flush. */
  @Test
  void aZombieAcknowledgesNothingAnswersNoReadAndHarmsNoFile() {
    Testbed.runWithShard(
        30,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");

          server.put(shard, "r", "old");
          server
              .storage()
              .inject(Faults.on(Call.COMMIT_FILE, "", new Fate.Succeed(ofMillis(20), ofMillis(1))));
          server.begin(shard.flush(1));
          server.node().pause();
          bed.simulation.links().cut("a", "coordinator");
          long zombie = server.incarnation();
          bed.recover(zombie, heir);
          heir.put(shard, "r", "new");
          heir.obey(shard.flush(2));
          List<StoragePath> files = bed.stored("");
          CompletableFuture<Got> read = server.readLater(shard, "r");
          CompletableFuture<ScanReply> scan = server.scanLater(shard);
          CompletableFuture<Outcome> write =
              server.writeLater(bed.changes.put(shard, "r", "zombie"));
          bed.sleep(ofSeconds(90));

          server.node().resume();

          assertThat(read.join().getRefusal().getReason()).isEqualTo(NOT_SERVING);
          assertThat(scan.join().getRefusal().getReason()).isEqualTo(NOT_SERVING);
          assertThat(write.join().getRefusal().getReason()).isIn(UNCERTAIN, NOT_SERVING);
          bed.simulation.links().heal();
          bed.await("it has joined again", () -> server.incarnation() > zombie);
          assertThat(bed.stored("")).containsAll(files);
          bed.move(shard, heir, server);
          assertThat(server.valueOf(shard, "r")).isEqualTo("new");
        });
  }

  @Test
  void anAppendThatIsAnsweredLateConfirmsNoLaterRead() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");

          server.put(shard, "r", "old");
          // One append is answered late, and none after it tells the server of the fence.
          var appends = new AtomicInteger();
          var later = new Gate(Call.APPEND, "");
          server
              .storage()
              .inject(
                  (call, name) ->
                      call == Call.APPEND && appends.incrementAndGet() == 1
                          ? new Fate.Succeed(Duration.ZERO, ofSeconds(5))
                          : later.fateOf(call, name));
          CompletableFuture<Outcome> slow = server.writeLater(bed.changes.put(shard, "other", "v"));
          bed.sleep(ofMillis(10));
          bed.recover(server.incarnation(), heir);
          heir.put(shard, "r", "new");

          assertThat(slow.join().hasRefusal()).as("it was in the log before the fence").isFalse();
          CompletableFuture<Got> read = server.readLater(shard, "r");
          bed.sleep(ofSeconds(1));
          assertThat(read).isNotDone();
          later.open();
          assertThat(read.join().getRefusal().getReason()).isEqualTo(NOT_SERVING);
        });
  }

  @Test
  void everyReadIsConfirmed() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          ShardRecord shard = bed.newShardOn(server);
          server.put(shard, "r", "v");
          assertThat(server.valueOf(shard, "r")).isEqualTo("v");

          bed.fence(server.incarnation());

          assertThat(server.read(shard, "r").getRefusal().getReason()).isEqualTo(NOT_SERVING);
        });
  }

  @Test
  void aServerWhoseClocksStoodStillAnswersNoStaleRead() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          ShardRecord shard = bed.newShardOn(server);
          TestServer heir = bed.server("heir");
          server.put(shard, "r", "old");
          server.node().suspend();
          bed.simulation.links().cut("a", "coordinator");
          bed.recover(server.incarnation(), heir);
          heir.put(shard, "r", "new");

          CompletableFuture<Got> read = server.readLater(shard, "r");
          CompletableFuture<ScanReply> scan = server.scanLater(shard);
          bed.sleep(ofSeconds(90));
          server.node().resume();

          assertThat(read.join().getRefusal().getReason()).isEqualTo(NOT_SERVING);
          assertThat(scan.join().getRefusal().getReason()).isEqualTo(NOT_SERVING);
        });
  }

  @Test
  void aReadIsNotCoveredByAConfirmationThatWasUnderWayWhenItCame() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          ShardRecord shard = bed.newShardOn(server);
          var answeredLate = new Fate.Succeed(Duration.ZERO, ofMillis(50));
          server.storage().inject(Faults.on(Call.APPEND, "", answeredLate));
          CompletableFuture<Got> before = server.readLater(shard, "r");
          bed.sleep(ofMillis(10));
          bed.fence(server.incarnation());

          assertThat(server.read(shard, "r").getRefusal().getReason()).isEqualTo(NOT_SERVING);
          assertThat(before.join().hasRow()).isTrue();
        });
  }

  @Test
  void aColdReadIsConfirmedWhileItWaitsForItsBlockButNotAfterAFence() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          List<ShardRecord> shards = List.of(bed.newShardOn(server), bed.newShardOn(server));
          for (ShardRecord shard : shards) {
            server.put(shard, "r", "v");
            server.obey(shard.flush(1));
            bed.move(shard, server, server);
          }
          var files = new Gate(Call.READ_FILE, StorageLayout.SORTED_FILES);
          var slow = new Fate.Succeed(Duration.ZERO, ofMillis(80));
          server
              .storage()
              .inject((call, name) -> call == Call.APPEND ? slow : files.fateOf(call, name));

          CompletableFuture<Got> before = server.readLater(shards.getFirst(), "r");
          bed.sleep(ofMillis(200));
          bed.fence(server.incarnation());
          CompletableFuture<Got> after = server.readLater(shards.getLast(), "r");
          assertThat(before).isNotDone();
          files.open();

          assertThat(before.join().hasRow()).isTrue();
          assertThat(after.join().getRefusal().getReason()).isEqualTo(NOT_SERVING);
        });
  }

  @Test
  void confirmationsAddNothingToTheLog() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a");
          ShardRecord shard = bed.newShardOn(server);
          for (int i = 0; i < 200; i++) {
            assertThat(server.valueOf(shard, "r")).isNull();
          }
          assertThat(bed.fence(server.incarnation()).end()).isLessThan(10);
        });
  }

  /** As on HDFS, where only an append proves anything. One unflushed edit holds on to them all. */
  @Test
  void confirmationsThatMustBeAppendsDoNotPileUpInTheLog() {
    Testbed.run(
        1,
        bed -> {
          var shortLog = Testbed.flushingAt(PLENTY, 4 << 10, PLENTY, Testbed.NEVER);
          TestServer server =
              bed.server("a", it -> shortLog.apply(it).withAhead(CheckpointPolicy.OFF));
          ShardRecord shard = bed.newShardOn(server);
          server.put(shard, "r", "v");
          var tooLate = new Fate.Succeed(Duration.ZERO, Timeouts.DEFAULT.lag().plusMillis(1));
          server.storage().inject(Faults.on(Call.APPEND, "", tooLate));
          for (int i = 0; i < 500; i++) {
            assertThat(server.valueOf(shard, "r")).isEqualTo("v");
          }

          FencedLog log = bed.fence(server.incarnation());
          assertThat(log.end()).isGreaterThan(500);
          assertThat(log.end() - log.first()).isLessThan(100);
        });
  }

  @Test
  void onExhaustedStorageReadsGoOnAndTakeAtMostTwentyAppendsASecond() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a");
          ShardRecord shard = bed.newShardOn(server);
          bed.storage.setCapacity(1 << 30);
          bed.storage.leaveFree(0);
          // Only appends prove anything, as on HDFS.
          server
              .storage()
              .inject(
                  (_, _) ->
                      Thread.currentThread().getName().contains("confirm")
                          ? new Fate.Refuse()
                          : Fate.PROMPT);
          Duration start = bed.simulation.elapsed();
          for (int i = 0; i < 100; i++) {
            assertThat(server.valueOf(shard, "r")).isNull();
          }

          assertThat(bed.simulation.elapsed().minus(start)).isBetween(ofSeconds(5), ofSeconds(6));
        });
  }

  @Test
  void repliesAreBounded() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          var request = ReadRequest.newBuilder();
          for (int i = 0; i < 10; i++) {
            server.put(shard, "r" + i, "x".repeat(400_000));
            request.addGets(Get.newBuilder().setShardId(shard.id).setRow(copyFromUtf8("r" + i)));
          }

          ReadReply reply = server.send(DataGrpc.getReadMethod(), request.build()).join();
          ScanReply page = server.scanLater(shard).join();

          assertThat(reply.getResultsList()).filteredOn(Got::hasRow).hasSize(3);
          assertThat(reply.getResultsList())
              .filteredOn(Got::hasRefusal)
              .hasSize(7)
              .extracting(Got::getRefusal)
              .allMatch(
                  refusal ->
                      refusal.getReason() == OVERLOADED && refusal.getRetryAfterMillis() == 0);
          assertThat(page.getRowsCount()).isBetween(1, 3);
          assertThat(page.hasResumeAt()).isTrue();
        });
  }

  /** The family may have been added since, and a valid request is never called wrong. */
  @Test
  void aReplacedServerDoesNotSayThatAFamilyIsUnknown() {
    var family = Selection.newBuilder().addFamilies("new");
    assertNotServedOnceReplaced(
        (server, shard) ->
            server.write(server.bed().changes.put(shard, "r", "new", "v")).getRefusal());
    assertNotServedOnceReplaced(
        (server, shard) -> {
          var get =
              Get.newBuilder().setShardId(shard.id).setRow(copyFromUtf8("r")).setSelection(family);
          var read = ReadRequest.newBuilder().addGets(get).build();
          return server.send(DataGrpc.getReadMethod(), read).join().getResults(0).getRefusal();
        });
    assertNotServedOnceReplaced(
        (server, shard) -> {
          var scan = ScanRequest.newBuilder().setShardId(shard.id).setSelection(family).build();
          return server.send(DataGrpc.getScanMethod(), scan).join().getRefusal();
        });
  }

  private static void assertNotServedOnceReplaced(
      BiFunction<TestServer, ShardRecord, Refusal> request) {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          assertThat(request.apply(server, shard).getReason()).isEqualTo(Refusal.Reason.INVALID);
          bed.recover(server.incarnation(), bed.server("b"));

          assertThat(request.apply(server, shard).getReason())
              .isEqualTo(Refusal.Reason.NOT_SERVING);
        });
  }
}
