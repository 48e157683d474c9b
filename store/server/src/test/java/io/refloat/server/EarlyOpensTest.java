package io.refloat.server;

import static io.refloat.protocol.control.CommandResult.State.DONE;
import static io.refloat.server.SplitAheadTest.awaitNoTail;
import static io.refloat.server.SplitAheadTest.lose;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.FetchEditsRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.InspectReply;
import io.refloat.protocol.control.InspectRequest;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.control.SortedFile;
import io.refloat.protocol.control.Stretch;
import io.refloat.protocol.control.WitnessRequest;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Outcome;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An heir that loads a shard from a draft, before any command has given it the shard. */
class EarlyOpensTest {
  private static final CheckpointPolicy EAGER = new CheckpointPolicy(1, Duration.ofMillis(100));
  private static final List<String> ROWS = List.of("file", "last", "n", "run", "tail");

  /** A dead server's shard, with a file, a run and a tail, of which {@code increment} is a part. */
  private record Loss(
      Testbed bed,
      TestServer heir,
      ShardRecord shard,
      DeadLog log,
      Change increment,
      Outcome outcome) {
    void draft(ShardCommand open) {
      prepare(request().setManifest(log.getManifest()).addOpens(open));
    }

    void seal(DeadLog sealed) {
      prepare(request().setSealed(sealed));
    }

    void open() {
      var command = heir.request(bed.assign(shard, heir).open()).addDeadLogs(log);
      assertThat(heir.command(command)).containsExactly(DONE);
    }

    void assertWhole() {
      assertThat(heir.rowsOf(shard)).isEqualTo(ROWS);
      assertThat(heir.write(increment)).isEqualTo(outcome);
    }

    InspectReply inspect(long dead) {
      var request = InspectRequest.newBuilder().addDead(dead).build();
      return heir.send(HostingGrpc.getInspectMethod(), request).join();
    }

    void pause() throws InterruptedException {
      bed.sleep(Duration.ofMillis(200));
    }

    private PrepareRequest.Builder request() {
      return PrepareRequest.newBuilder().setTo(heir.addressee()).setOwner(log.getIncarnation());
    }

    private void prepare(PrepareRequest.Builder request) {
      heir.send(HostingGrpc.getPrepareMethod(), request.build()).join();
    }
  }

  private interface Script {
    void run(Loss loss) throws Exception;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theCommandThenNeedsNoReadAndUntilThenNothingIsServedOrWritten(boolean draftIsFirst) {
    run(
        loss -> {
          var calls = new ArrayList<Call>();
          loss.heir()
              .storage()
              .inject(
                  (call, _) -> {
                    calls.add(call);
                    return Fate.PROMPT;
                  });
          if (draftIsFirst) {
            loss.draft(loss.shard().open());
          }
          loss.seal(loss.log());
          if (!draftIsFirst) {
            loss.draft(loss.shard().open());
          }
          loss.pause();
          assertThat(calls).contains(Call.READ_LOG).doesNotContain(Call.COMMIT_FILE);
          assertThat(loss.heir().inspect().getOpenShards()).isZero();
          calls.clear();

          loss.open();

          assertThat(calls).doesNotContain(Call.READ_FILE, Call.READ_LOG);
          loss.assertWhole();
        });
  }

  /** One file has no outline and cannot be read ahead, so that its opening shows as a read. */
  @Test
  void itsFilesAreOpenedWhileTheTailIsOnItsWay() {
    run(
        loss -> {
          TestServer other = loss.bed().server("other");
          ShardRecord donor = loss.bed().newShardOn(other);
          other.put(donor, "cleared", "v");
          other.obey(donor.flush(2));
          SortedFile cleared = donor.files.getFirst().toBuilder().setCleared(true).build();
          loss.shard().files.add(cleared);
          var tail = new Testbed.Gate(Call.READ_LOG, "");
          var reads = new AtomicInteger();
          loss.heir()
              .storage()
              .inject(
                  (call, name) ->
                      call == Call.READ_FILE
                              && name.equals(cleared.getPath())
                              && reads.incrementAndGet() == 1
                          ? new Fate.Refuse()
                          : tail.fateOf(call, name));

          loss.draft(loss.shard().open());
          loss.seal(loss.log());
          loss.pause();

          assertThat(tail.isHolding()).isTrue();
          assertThat(reads).hasValue(2);
          tail.open();
          loss.open();
          assertThat(loss.heir().inspect().getInherited().getEarlyShards()).isOne();
          loss.assertWhole();
        });
  }

  /** Or else its answer would queue behind the splitter's own opens. */
  @Test
  void aSplitterHandsOutAShortTailWithoutAThreadOfItsOwn() {
    run(
        loss -> {
          TestServer splitter = loss.heir();
          loss.seal(loss.log());
          loss.pause();
          var request =
              FetchEditsRequest.newBuilder()
                  .setSplitterIncarnation(splitter.incarnation())
                  .setDeadIncarnation(loss.log().getIncarnation())
                  .setStretch(loss.log().getTail(0))
                  .setAllowanceBytes(1 << 20);
          request
              .addEpochsBuilder()
              .setEpoch(loss.shard().open().getOpen().getBequests(0).getEpoch());
          var clock = WitnessRequest.getDefaultInstance();

          long before = splitter.node().threadsStarted();
          splitter.send(HostingGrpc.getWitnessMethod(), clock).join();
          long forAnyCall = splitter.node().threadsStarted() - before;
          var reply = splitter.send(HostingGrpc.getFetchEditsMethod(), request.build()).join();

          assertThat(reply.getGroupsList()).hasSize(1);
          assertThat(splitter.node().threadsStarted() - before).isEqualTo(2 * forAnyCall);
        });
  }

  @Test
  void anHeirReadsAShortTailItselfBesideASplitterThatStalls() {
    run(
        loss -> {
          TestServer splitter = loss.bed().server("splitter");
          DeadLog.Builder log = loss.log().toBuilder();
          log.addSplittersBuilder()
              .setIncarnation(splitter.incarnation())
              .setAddress(splitter.server().address().toString());
          splitter.node().pause();

          loss.draft(loss.shard().open());
          loss.seal(log.build());
          loss.pause();

          assertThat(loss.heir().inspect().getTailsReadMicros()).isPositive();
          loss.open();
          loss.assertWhole();
        });
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1100, true"})
  void anHeirThatHasJustInheritedReadsNothingForAnotherSuspect(int millisLater, boolean reads) {
    run(
        loss -> {
          TestServer suspect = loss.bed().server("suspect", settings -> settings.withAhead(EAGER));
          ShardRecord shard = loss.bed().newShardOn(suspect);
          suspect.put(shard, "run", "v");
          awaitNoTail(loss.bed(), suspect);
          DeadLog log = lose(loss.bed(), suspect);
          loss.open();
          loss.bed().sleep(Duration.ofMillis(millisLater));
          var gate =
              new Testbed.Gate(Call.READ_FILE, StorageLayout.AHEAD_FILES + log.getIncarnation());
          loss.heir().storage().inject(gate);

          new Loss(loss.bed(), loss.heir(), shard, log, loss.increment(), loss.outcome())
              .draft(shard.open());
          loss.pause();

          assertThat(gate.isHolding()).isEqualTo(reads);
          gate.open();
        });
  }

  @Test
  void anHeirPutsOffItsOwnCheckpointForASecond() {
    run(
        loss -> {
          TestServer heir = loss.bed().server("eager", settings -> settings.withAhead(EAGER));
          var round = new Testbed.Gate(Call.COMMIT_FILE, StorageLayout.AHEAD_FILES);
          heir.storage().inject(round);
          heir.command(
              heir.request(loss.bed().assign(loss.shard(), heir).open()).addDeadLogs(loss.log()));
          heir.put(loss.shard(), "new", "v");

          loss.bed().sleep(Duration.ofMillis(800));
          assertThat(round.isHolding()).isFalse();
          loss.bed().sleep(Duration.ofMillis(500));
          assertThat(round.isHolding()).isTrue();
          round.open();
        });
  }

  @Test
  void whatOneDeadServerLeftIsToldApartFromALaterDraft() {
    run(
        loss -> {
          long dead = loss.log().getIncarnation();
          loss.draft(loss.shard().open());
          loss.seal(loss.log());
          loss.pause();
          loss.open();
          loss.assertWhole();
          InspectReply atOnce = loss.inspect(dead);
          loss.pause();
          loss.prepare(loss.request().setOwner(dead + 100).addOpens(loss.shard().open()));

          long drafted = atOnce.getInherited().getDraftedMicros();
          assertThat(loss.heir().inspect().getInherited().getDraftedMicros())
              .isGreaterThan(drafted);
          InspectReply later = loss.inspect(dead);
          assertThat(later.getInherited().getShards()).isOne();
          assertThat(later.getInherited().getDraftedMicros()).isPositive().isEqualTo(drafted);
          assertThat(
                  List.of(
                      drafted,
                      later.getTailsReadMicros(),
                      later.getToldToOpenMicros(),
                      later.getOpenedMicros(),
                      later.getAskedMicros()))
              .isSorted();
          InspectReply other = loss.inspect(dead + 100);
          assertThat(List.of(other.getOpenedMicros(), other.getAskedMicros())).containsOnly(0L);
        });
  }

  @Test
  void aShardThatStillHasEditsInAnEarlierLogIsLoadedEarlyToo() {
    run(
        loss -> {
          loss.open();
          loss.heir().put(loss.shard(), "tail", "again");
          loss.heir().node().kill();
          TestServer next = loss.bed().server("next");
          DeadLog second = loss.bed().bequeath(loss.heir().incarnation());
          var draft =
              PrepareRequest.newBuilder()
                  .setTo(next.addressee())
                  .setOwner(second.getIncarnation())
                  .addOpens(loss.shard().open())
                  .addEarlierLogs(loss.log())
                  .setSealed(second);
          next.send(HostingGrpc.getPrepareMethod(), draft.build()).join();
          loss.pause();

          var open = loss.bed().assign(loss.shard(), next).open();
          assertThat(open.getOpen().getBequestsCount()).isEqualTo(2);
          assertThat(next.command(next.request(open).addDeadLogs(loss.log()).addDeadLogs(second)))
              .containsExactly(DONE);

          assertThat(next.inspect().getInherited().getEarlyShards()).isOne();
          assertThat(next.rowsOf(loss.shard())).isEqualTo(ROWS);
          assertThat(next.valueOf(loss.shard(), "tail")).isEqualTo("again");
        });
  }

  @Test
  void editsThatFollowedTheSealAreNotLost() {
    run(
        loss -> {
          DeadLog.Builder sealed = loss.log().toBuilder();
          Stretch.Builder last = sealed.getTailBuilder(sealed.getTailCount() - 1);
          last.setEndEntry(last.getEndEntry() - 1);
          if (last.getEndEntry() == last.getFirstEntry()) {
            sealed.removeTail(sealed.getTailCount() - 1);
          }
          loss.draft(loss.shard().open());
          loss.seal(sealed.build());
          loss.pause();

          loss.open();

          loss.assertWhole();
        });
  }

  @Test
  void aDraftWithOtherFilesIsNotUsed() {
    run(
        loss -> {
          ShardCommand.Builder draft = loss.shard().open().toBuilder();
          draft.getOpenBuilder().clearFiles().setFilesLostThroughEpoch(Long.MAX_VALUE);
          loss.draft(draft.build());
          loss.seal(loss.log());
          loss.pause();

          loss.open();

          loss.assertWhole();
        });
  }

  @Test
  void aLoadThatHasFailedBeforeTheCommandIsBegunAgain() {
    run(
        loss -> {
          loss.heir().storage().inject(Faults.on(Call.READ_FILE, "", new Fate.LoseReply()));
          loss.draft(loss.shard().open());
          loss.seal(loss.log());
          loss.pause();
          loss.heir().storage().inject(Faults.NONE);

          loss.open();

          loss.assertWhole();
        });
  }

  @Test
  void falseAlarmsUseUpNoTurnsAndNoMemory() {
    run(
        loss -> {
          for (int alarm = 0; alarm < 300; alarm++) {
            loss.draft(loss.shard().open());
            loss.seal(loss.log());
            loss.bed().sleep(Duration.ofMillis(alarm % 2 == 0 ? 50 : 2_100));
          }
          loss.draft(loss.shard().open());
          loss.seal(loss.log());
          loss.pause();
          loss.heir().storage().inject(new Testbed.Gate(Call.READ_FILE, ""));

          loss.open();
        });
  }

  private static void run(Script script) {
    Testbed.run(
        3,
        bed -> {
          TestServer owner = bed.server("owner", settings -> settings.withAhead(EAGER));
          ShardRecord shard = bed.newShardOn(owner);
          owner.put(shard, "file", "v");
          owner.obey(shard.flush(1));
          owner.put(shard, "run", "v");
          awaitNoTail(bed, owner);
          owner.storage().inject(new Testbed.Gate(Call.COMMIT_FILE, StorageLayout.AHEAD_FILES));
          owner.put(shard, "tail", "v");
          Change increment = bed.changes.increment(shard, "n", 1);
          Outcome outcome = owner.write(increment);
          TestServer heir = bed.server("heir");
          owner.put(shard, "last", "v");
          script.run(new Loss(bed, heir, shard, lose(bed, owner), increment, outcome));
        });
  }
}
