package io.refloat.server;

import static io.refloat.protocol.control.CommandResult.State.DONE;
import static io.refloat.protocol.control.CommandResult.State.FAILED;
import static io.refloat.protocol.control.CommandResult.State.WORKING;
import static io.refloat.protocol.data.Refusal.Reason.INVALID;
import static io.refloat.protocol.data.Refusal.Reason.NOT_SERVING;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.Inquiry;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.control.SortedFile;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.table.TableSchema;
import io.refloat.server.Testbed.Gate;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Opens, flushes and closes that come twice, late, or at a bad moment. */
class CommandTest {
  /** Hazard 20: an open or close that is sent again long after it was done changes nothing. */
  @Test
  void oldCommandsDoNotDisturbALaterEpoch() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          ShardCommand oldOpen = shard.open();
          ShardCommand oldClose = shard.close();
          server.put(shard, "r", "1");
          server.obey(oldOpen);
          assertThat(server.valueOf(shard, "r")).isEqualTo("1");
          server.obey(oldClose);
          assertThat(server.command(oldOpen)).isEqualTo(FAILED);
          assertThat(server.read(shard, "r").getRefusal().getReason()).isEqualTo(NOT_SERVING);
          server.obey(bed.assign(shard, server).open());
          server.put(shard, "r", "2");

          assertThat(server.command(oldClose)).isEqualTo(DONE);
          assertThat(server.command(oldOpen)).isEqualTo(FAILED);

          assertThat(server.valueOf(shard, "r")).isEqualTo("2");
        });
  }

  @Test
  void aRequestThatOvertakesTheCommandToOpenWaitsForIt() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "1");
          server.obey(shard.close());
          var request = ReadRequest.newBuilder().setAcceptsParts(true);
          request.addGetsBuilder().setShardId(shard.id).setRow(ByteString.copyFromUtf8("r"));

          var reply = server.send(DataGrpc.getReadMethod(), request.build());
          bed.simulation.driver().sleep(Duration.ofMillis(5));
          server.obey(bed.assign(shard, server).open());

          assertThat(reply.join().getResults(0).getRow().getCellsCount()).isOne();
        });
  }

  @Test
  void aScoutThatComesLateInASlowOpenIsHeldToo() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "1");
          server.obey(shard.close());
          var gate = new Testbed.Gate(Call.READ_FILE, "");
          server.storage().inject(gate);
          server.begin(bed.assign(shard, server).open());
          bed.sleep(Duration.ofMillis(1_200));
          var request = ReadRequest.newBuilder().setAcceptsParts(true);
          request.addGetsBuilder().setShardId(shard.id).setRow(ByteString.copyFromUtf8("r"));

          var reply = server.send(DataGrpc.getReadMethod(), request.build());
          bed.sleep(Duration.ofMillis(5));
          assertThat(gate.isHolding()).isTrue();
          gate.open();

          assertThat(reply.join().getResults(0).getRow().getCellsCount()).isOne();
        });
  }

  @Test
  void aServerRefusesMoreShardsThanItsHeapHoldsUntilOneHasLeft() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withHeap(128 << 20));
          ShardRecord first = bed.newShardOn(server);

          assertThat(server.command(opens(bed, server, 11_000))).startsWith(DONE).endsWith(FAILED);

          assertThat(server.inspect().getOpenShards()).isBetween(10_000, 10_999);
          server.obey(first.open());
          server.put(first, "r", "1");
          server.obey(first.close());
          bed.newShardOn(server);
        });
  }

  /** Two servers may be given a table of up to 20,000. */
  @Test
  @KnownBug(id = "C31", failsWith = "expected: DONE but was: FAILED")
  void theLastServerOpensEveryShardOfATableThatWasAccepted() {
    Testbed.run(
        bed -> {
          TestServer last = bed.server("a", settings -> settings.withHeap(128 << 20));
          assertThat(last.command(opens(bed, last, 11_000)).getLast()).isEqualTo(DONE);
        });
  }

  private static CommandRequest.Builder opens(Testbed bed, TestServer server, int shards) {
    var request = server.request().setWaitMillis(10_000);
    for (int i = 0; i < shards; i++) {
      request.addCommands(bed.assign(bed.newShard(), server).open());
    }
    return request;
  }

  @Test
  void anOpenThatItsCloseOvertookIsRefusedForGood() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          ShardRecord shard = bed.assign(bed.newShard(), server);
          server.obey(shard.close());

          assertThat(server.command(shard.open())).isEqualTo(FAILED);
          server.command(server.request().setOpensSettledBelow(shard.epoch + 1));
          assertThat(server.command(shard.open())).isEqualTo(FAILED);
          assertThat(server.command(shard.close())).isEqualTo(DONE);
          assertThat(server.inspect().getOpenShards()).isZero();
        });
  }

  /** Hazard 13: a shard takes no request until it has all of its history. */
  @Test
  void aCloseDuringAnOpenEndsItAndLeavesTheBequestToTheNextOwner() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");
          server.put(shard, "r", "v");
          server.node().kill();
          bed.orphan(server.incarnation());

          var reads = new Gate(Call.READ_LOG, StorageLayout.SERVER_LOGS);
          heir.storage().inject(reads);
          ShardCommand open = bed.assign(shard, heir).open();
          assertThat(heir.command(open)).isEqualTo(WORKING);
          assertThat(heir.write(bed.changes.put(shard, "r", "w")).getRefusal().getReason())
              .isEqualTo(NOT_SERVING);
          assertThat(heir.read(shard, "r").getRefusal().getReason()).isEqualTo(NOT_SERVING);

          heir.obey(shard.close());
          reads.open();
          bed.sleep(ofSeconds(1));

          assertThat(heir.command(open)).isEqualTo(FAILED);
          assertThat(heir.inspect().getOpenShards()).isZero();
          heir.obey(bed.assign(shard, heir).open());
          assertThat(heir.valueOf(shard, "r")).isEqualTo("v");
        });
  }

  @Test
  void aFailedOpenIsReportedAndMayBeSentAgain() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");
          server.put(shard, "r", "v");
          server.node().kill();
          bed.orphan(server.incarnation());

          heir.storage().inject(Faults.on(Call.READ_LOG, "", new Fate.Refuse()));
          ShardCommand open = bed.assign(shard, heir).open();
          bed.await("the failure is reported", () -> heir.begin(open) == FAILED);

          heir.storage().inject(Faults.NONE);

          heir.obey(open);
          assertThat(heir.valueOf(shard, "r")).isEqualTo("v");
        });
  }

  @Test
  void anInquiryIsAnsweredAsItsOpenWouldBeAndOpensNothing() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          ShardRecord shard = slowOrphans(bed, server, 1).getFirst();
          ShardCommand inquiry = inquiryAfter(shard.open());
          assertThat(server.command(inquiry)).isEqualTo(FAILED);
          assertThat(server.inspect().getOpenShards()).isZero();

          server.begin(shard.open());
          assertThat(server.begin(inquiry)).isEqualTo(WORKING);
          server.obey(inquiry);
          server.obey(shard.close());
          assertThat(server.command(inquiry)).isEqualTo(FAILED);
        });
  }

  @Test
  void anOpenWhoseFailureAnInquiryWasToldStartsAfreshWhenSentAgain() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");
          server.put(shard, "r", "v");
          server.node().kill();
          bed.orphan(server.incarnation());
          heir.storage().inject(Faults.on(Call.READ_LOG, "", new Fate.Refuse()));
          ShardCommand open = bed.assign(shard, heir).open();
          heir.begin(open);
          bed.await("the failure is reported", () -> heir.begin(inquiryAfter(open)) == FAILED);

          heir.storage().inject(Faults.NONE);

          heir.obey(open);
          assertThat(heir.valueOf(shard, "r")).isEqualTo("v");
        });
  }

  @Test
  void aReplyWithNoNewsWaitsOnlyForTheFirstCommandThatEnds() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          List<ShardRecord> orphans = slowOrphans(bed, server, 1, 4);
          ShardCommand soon = orphans.getFirst().open();
          ShardCommand later = orphans.getLast().open();

          var request = server.request(soon, later).setWaitMillis(50).setIdleWaitMillis(10_000);

          assertThat(server.command(request)).containsExactly(DONE, WORKING);
        });
  }

  /** Each is assigned to the heir, which takes so many seconds to read its dead owner's log. */
  private static List<ShardRecord> slowOrphans(Testbed bed, TestServer heir, int... seconds)
      throws Exception {
    var orphans = new ArrayList<ShardRecord>();
    var fates = new HashMap<String, Fate>();
    for (int delay : seconds) {
      TestServer owner = bed.server("owner-" + delay);
      ShardRecord shard = bed.newShardOn(owner);
      owner.put(shard, "r", "old");
      fates.put(owner.log().name(), new Fate.Succeed(ofSeconds(delay), Duration.ZERO));
      owner.node().kill();
      bed.orphan(owner.incarnation());
      orphans.add(bed.assign(shard, heir));
    }
    heir.storage()
        .inject(
            (call, name) ->
                call == Call.READ_LOG ? fates.getOrDefault(name, Fate.PROMPT) : Fate.PROMPT);
    return orphans;
  }

  private static ShardCommand inquiryAfter(ShardCommand open) {
    return open.toBuilder().setInquiry(Inquiry.getDefaultInstance()).build();
  }

  @Test
  void aLaterEpochReplacesOneThatIsOpeningButNotOneThatHasServed() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          ShardRecord shard = slowOrphans(bed, server, 1).getFirst();
          ShardCommand first = shard.open();
          server.begin(first);

          server.obey(bed.assign(shard, server).open());
          server.put(shard, "r", "v");
          bed.sleep(ofSeconds(4));

          assertThat(server.command(first)).isEqualTo(FAILED);
          assertThat(server.command(shard.open().toBuilder().setEpoch(99).build()))
              .isEqualTo(FAILED);
          assertThat(server.valueOf(shard, "r")).isEqualTo("v");
        });
  }

  @Test
  void aCloseIsDoneOnlyOnceItsFlushIsRecordedAndReadsGoOnUntilThen() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          bed.coordinator.recordsFiles = false;

          assertThat(server.command(shard.close())).isEqualTo(WORKING);

          assertThat(server.write(bed.changes.put(shard, "r", "w")).getRefusal().getReason())
              .isEqualTo(NOT_SERVING);
          assertThat(server.valueOf(shard, "r")).isEqualTo("v");
          bed.coordinator.recordsFiles = true;
          server.obey(shard.close());
          assertThat(shard.flushedThrough).isEqualTo(1);
          assertThat(server.read(shard, "r").getRefusal().getReason()).isEqualTo(NOT_SERVING);
        });
  }

  @Test
  void aCloseWaitsForEditsThatMayYetReachTheLog() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");

          var log = new Gate(Call.APPEND, "");
          server.storage().inject(log);
          CompletableFuture<Outcome> write = server.writeLater(bed.changes.put(shard, "r", "v"));
          bed.sleep(ofMillis(10));

          assertThat(server.command(shard.close())).isEqualTo(WORKING);

          log.open();
          bed.move(shard, server, heir);
          assertThat(write.join().hasRefusal()).isFalse();
          assertThat(heir.valueOf(shard, "r")).isEqualTo("v");
        });
  }

  /** Hazard 6: a server that gives up while closing never calls the close done. */
  @Test
  void aCloseThatTheLossOfTheLogInterruptsIsNeverDone() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          server.storage().inject(Faults.on(Call.COMMIT_FILE, "", new Fate.Refuse()));
          long first = server.incarnation();
          var close = server.request(shard.close()).build();
          bed.simulation.driver().after(ofMillis(100), () -> bed.fence(first));

          assertThat(server.statusOf(HostingGrpc.getCommandMethod(), close))
              .isEqualTo(Status.Code.FAILED_PRECONDITION);

          bed.await("it has joined again", () -> server.incarnation() > first);
          assertThat(server.statusOf(HostingGrpc.getCommandMethod(), close))
              .isEqualTo(Status.Code.FAILED_PRECONDITION);
        });
  }

  @Test
  void aDiscardEndsACloseThatCannotFlushWithoutCallingItClean() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          server.storage().inject(Faults.on(Call.COMMIT_FILE, "", new Fate.Refuse()));
          server.begin(shard.close());

          server.obey(shard.discard());

          assertThat(server.command(shard.close())).isEqualTo(FAILED);
          assertThat(server.inspect().getMemoryTableBytes()).isZero();
          assertThat(bed.stored(StorageLayout.SORTED_FILES)).isEmpty();
        });
  }

  @Test
  void aCloseThatIsWaitingWhenItsShardIsDroppedFails() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          bed.coordinator.recordsFiles = false;
          var close =
              server.send(HostingGrpc.getCommandMethod(), server.request(shard.close()).build());
          bed.sleep(ofSeconds(1));

          server.obey(shard.discard());

          assertThat(close.join().getResults(0).getState()).isEqualTo(FAILED);
        });
  }

  @Test
  void theSameFlushSentAgainIsNotAnotherFlush() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "1");
          server.obey(shard.flush(1));
          server.put(shard, "r", "2");

          server.obey(shard.flush(1));
          assertThat(shard.flushedThrough).isEqualTo(1);
          server.obey(shard.flush(2));
          assertThat(shard.flushedThrough).isEqualTo(2);
          server.obey(shard.flush(3));
          assertThat(shard.files).hasSize(2);
        });
  }

  /** Its log may have lost that flush, and it would then reopen the shard without it. */
  @Test
  void aCloseIsNotConfirmedToANewCoordinatorBeforeItsFlushIsRepeated() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          server.obey(shard.close());

          var again = server.request(shard.close());
          again.getToBuilder().setGeneration(2);
          assertThat(server.command(again)).containsExactly(FAILED);
        });
  }

  /** Its log has lost the close, and an operation may keep its locks until that open is done. */
  @Test
  void anOpenOfAnEpochThatHasServedIsDoneForANewCoordinatorThatHasNotHeardOfItsClose() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.obey(shard.close());

          var again = server.request(shard.open());
          assertThat(server.command(again)).containsExactly(FAILED);
          again.getToBuilder().setGeneration(2);
          assertThat(server.command(again)).containsExactly(DONE);
          assertThat(server.command(again.clearCommands().addCommands(shard.flush(1))))
              .containsExactly(FAILED);
        });
  }

  @Test
  void aDeposedCoordinatorIsTurnedAway() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.command(server.request().setTo(server.addressee().toBuilder().setGeneration(2)));

          assertThat(
                  server.statusOf(
                      HostingGrpc.getCommandMethod(), server.request(shard.close()).build()))
              .isEqualTo(Status.Code.FAILED_PRECONDITION);
          server.put(shard, "r", "v");
        });
  }

  @Test
  void aNewerSchemaTakesEffectAtOnceAndAnOlderOneNever() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          TableSchema.Builder altered = Testbed.TABLE.toBuilder().setVersion(2);
          altered.addFamiliesBuilder().setId(3).setName("h").setMaxVersions(1);
          assertThat(server.write(bed.changes.put(shard, "r", "h", "v")).getRefusal().getReason())
              .isEqualTo(INVALID);

          server.command(server.request().clearSchemas().addSchemas(altered));
          server.command(server.request());

          assertThat(server.write(bed.changes.put(shard, "r", "h", "v")).hasRefusal()).isFalse();
          ShardRecord ofUnknownTable = bed.assign(bed.newShard(2, shard.range), server);
          assertThat(server.command(ofUnknownTable.open())).isEqualTo(FAILED);
        });
  }

  @Test
  void aQuietShardOpensWhileLongReplaysTakeEveryTurnOfTheirs() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");

          TestServer other = bed.server("other");
          ShardRecord parent = bed.newShardOn(other);
          for (int i = 0; i < 40; i++) {
            other.put(parent, "r" + i, "x".repeat(512 << 10));
          }
          other.node().kill();
          bed.orphan(other.incarnation());

          var files = new Gate(Call.OPEN_FILE, "sorted/0/");
          heir.storage().inject(files);
          var opens = heir.request().setWaitMillis(0);
          for (int i = 0; i < 30; i++) {
            ShardRecord busy = bed.assign(bed.newShard(), heir);
            busy.bequests.addAll(parent.bequests);
            busy.files.add(SortedFile.newBuilder().setPath("sorted/0/" + i).build());
            opens.addCommands(busy.open());
          }
          heir.command(opens);
          bed.await("the long replays are stuck", files::isHolding);
          server.put(shard, "r", "v");
          server.node().kill();
          bed.recover(server.incarnation(), heir);
          assertThat(heir.valueOf(shard, "r")).isEqualTo("v");
        });
  }
}
