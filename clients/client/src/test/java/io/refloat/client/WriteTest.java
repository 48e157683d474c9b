package io.refloat.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RefloatException.Effect;
import io.refloat.client.ScriptedCluster.Server;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.Limits;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.Refusal.Reason;
import io.refloat.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class WriteTest {
  private static final Outcome APPLIED = Outcome.getDefaultInstance();

  @Test
  void aBatchThatIsRefusedForOverloadSaysWhenToTryAgain() {
    run(
        (simulation, cluster, server) -> {
          Table table =
              cluster.connect(ClientOptions.DEFAULT.withMaxOutstandingBytes(1_000)).table("t");
          server.node.pause();
          var _ = table.writeAsync(put("a"));

          assertThatThrownBy(() -> table.writeAll(List.of(put("b"), put("b"))))
              .isInstanceOfSatisfying(
                  BatchException.class,
                  refused -> {
                    assertThat(refused.retryAfter()).isPresent();
                    assertThat(refused.failures().values())
                        .hasSize(2)
                        .allMatch(it -> it.retryAfter().isPresent());
                  });
        });
  }

  @Test
  @KnownBug(id = "CN7", failsWith = "may have reached an earlier table")
  void aWriteThatBeganAfterItsTableWasMadeAgainReachesTheNewOneThoughItsReplyIsLost() {
    run(
        (simulation, cluster, server) -> {
          Table table = cluster.table();
          table.write(put("warm"));
          server.node.pause();
          simulation.links().delay(ScriptedCluster.COORDINATOR.host(), ofSeconds(1));
          cluster.dropAndCreateTable();
          cluster.assign(2, "", "", cluster.addServer());
          simulation.driver().sleep(ofMillis(500));

          assertThat(table.write(put("a")).applied()).isTrue();
        });
  }

  /** Some troubles take 31 s to detect, and a shard may be offline for 60 s from then. */
  @Test
  void theDefaultTimeoutOutlastsTheSlowestDetectionAndRecovery() {
    run(
        (simulation, cluster, server) -> {
          Table table = cluster.connect(ClientOptions.DEFAULT).table("t");
          table.write(put("warm"));
          server.node.pause();
          CompletableFuture<String> outcome =
              table
                  .writeAsync(put("a"))
                  .thenApply(_ -> "applied")
                  .exceptionally(failure -> RefloatException.from(failure, true).code().name());

          simulation.driver().sleep(ofSeconds(31 + 59));
          cluster.assign(1, "", "", cluster.addServer());

          assertThat(outcome.get()).isEqualTo("applied");
        });
  }

  @Test
  void whatWasInFlightToASilentServerGoesToItsHeirAtOnceUnderTheSameName() {
    run(
        (simulation, cluster, server) -> {
          Table table = cluster.table();
          table.write(put("warm"));
          server.node.pause();
          CompletableFuture<WriteResult> write = table.writeAsync(put("a"));
          simulation.driver().sleep(ofSeconds(2));

          Server heir = cluster.addServer();
          cluster.assign(1, "", "", heir);
          simulation.driver().await(write, ofMillis(10));

          server.node.resume();
          simulation.await("it arrives", ofSeconds(1), () -> server.changes().size() == 2);
          assertThat(heir.changes())
              .map(WriteTest::withoutTimeLeft)
              .containsExactly(withoutTimeLeft(server.changes().getLast()));
          assertThat(heir.changes().getFirst().getTimeoutMillis()).isBetween(97_900, 98_000);
        });
  }

  @Test
  void aBacklogWaitsInTheClientRatherThanPilingUpAtASilentServer() {
    run(
        (simulation, cluster, server) -> {
          Table table = cluster.table();
          table.write(put("warm"));
          server.node.pause();
          ByteString megabyte = ByteString.copyFrom(new byte[1 << 20]);
          List<CompletableFuture<WriteResult>> writes =
              table.writeAllAsync(
                  IntStream.range(0, 100)
                      .mapToObj(i -> RowChange.of("r" + i).put("f", ByteString.EMPTY, megabyte))
                      .toList());
          simulation.driver().sleep(ofSeconds(2));

          cluster.assign(1, "", "", cluster.addServer());
          for (CompletableFuture<WriteResult> write : writes) {
            simulation.driver().await(write, ofSeconds(1));
          }
          server.node.resume();
          simulation.driver().sleep(ofSeconds(1));
          assertThat(server.changes().size()).isBetween(2, 20);
        });
  }

  @Test
  void writesFollowASplitAndAMerge() {
    run(
        (simulation, cluster, server) -> {
          Table table = cluster.table();
          cluster.assign(2, "", "m", server);
          cluster.assign(3, "m", "", server);
          table.writeAll(List.of(put("a"), put("m")));
          cluster.assign(4, "", "", server);
          simulation.driver().sleep(ofMillis(10));
          table.write(put("z"));
          assertThat(server.changes()).extracting(Change::getShardId).containsExactly(2L, 3L, 4L);
        });
  }

  /** Hazard 8: a table is created again under its old name. */
  @Test
  void aWriteSentToADroppedTableGoesOnToItsNamesakeOnlyIfItWasRefused() {
    for (Reason answer : List.of(Reason.NOT_SERVING, Reason.UNCERTAIN)) {
      run(
          (simulation, cluster, server) -> {
            Table table = cluster.table();
            table.write(put("warm"));
            server.onChange = _ -> refusal(answer, 0);
            server.node.pause();
            CompletableFuture<WriteResult> write = table.writeAsync(put("a"));
            Server heir = cluster.addServer();
            cluster.dropAndCreateTable();
            cluster.assign(2, "", "", heir);
            simulation.driver().sleep(ofMillis(100));
            server.node.resume();

            simulation.await("the write ends", ofSeconds(1), write::isDone);
            assertThat(write.isCompletedExceptionally()).isEqualTo(answer == Reason.UNCERTAIN);
            assertThat(heir.changes()).hasSize(answer == Reason.UNCERTAIN ? 0 : 1);
            if (answer == Reason.UNCERTAIN) {
              assertThat(((RefloatException) write.handle((_, failure) -> failure).join()).code())
                  .as("the name has a table")
                  .isEqualTo(RefloatException.Code.ABORTED);
            }
          });
    }
  }

  @Test
  void writesGoOnWhileTheCoordinatorIsAway() {
    run(
        (simulation, cluster, _) -> {
          Table table = cluster.table();
          table.write(put("a"));
          cluster.coordinator.kill();
          simulation.driver().sleep(ofSeconds(100));
          assertThat(table.write(put("b")).applied()).isTrue();
        });
  }

  @Test
  void writesMadeTogetherTravelTogether() {
    run(
        (_, cluster, server) -> {
          Table table = cluster.table();
          table.write(put("warm"));
          var writes = IntStream.range(0, 1_000).mapToObj(i -> table.writeAsync(put("r" + i)));
          writes.toList().forEach(CompletableFuture::join);
          assertThat(server.requests).hasSizeLessThan(6);
        });
  }

  @Test
  void aWriteThatWasOnlyEverRefusedCertainlyDidNotHappen() {
    run(
        (_, cluster, server) -> {
          server.onChange = _ -> refusal(Reason.NOT_SERVING, 0);
          assertFails(Code.TIMED_OUT, Effect.NONE, () -> cluster.table().write(put("a")));
          server.node.kill();
          assertFails(Code.TIMED_OUT, Effect.NONE, () -> cluster.table().write(put("a")));
        });
  }

  @Test
  void oneUnansweredAttemptLeavesTheOutcomeUnknownWhateverComesAfter() {
    for (Reason later : List.of(Reason.NOT_SERVING, Reason.INVALID, Reason.FORGOTTEN)) {
      run(
          (_, cluster, server) -> {
            server.onChange =
                _ -> refusal(server.requests.size() == 1 ? Reason.UNCERTAIN : later, 0);
            assertThat(failureOf(() -> cluster.table().write(put("a"))).effect())
                .isEqualTo(Effect.UNKNOWN);
          });
    }
    run(
        (_, cluster, server) -> {
          server.node.pause();
          assertFails(Code.TIMED_OUT, Effect.UNKNOWN, () -> cluster.table().write(put("a")));
        });
  }

  @Test
  void aClientWhoseClockIsBehindStampsItsChangesAboveTheHorizon() {
    run(
        (_, cluster, server) -> {
          long horizon = Long.MAX_VALUE / 4;
          server.onChange =
              it -> it.getStamp() > horizon ? APPLIED : refusal(Reason.FORGOTTEN, horizon);
          Table table = cluster.table();
          table.write(put("a"));
          table.write(put("b"));
          assertThat(server.changes()).hasSize(3);
        });
  }

  @Test
  void aHorizonAtTheLimitOfAllStampsIsHeededOnlyByItsOwnShard() {
    run(
        (simulation, cluster, server) -> {
          long horizon = 1L << 62;
          Server other = cluster.addServer();
          cluster.assign(2, "", "m", server);
          cluster.assign(3, "m", "", other);
          server.onChange =
              it -> it.getStamp() > horizon ? APPLIED : refusal(Reason.FORGOTTEN, horizon);
          Table table = cluster.table();

          table.write(put("a"));
          simulation.driver().sleep(ofSeconds(1));
          table.write(put("b"));
          table.write(put("z"));

          assertThat(other.changes()).allMatch(it -> it.getStamp() < horizon / 2);
          assertThat(server.changes()).hasSize(3);
          assertThat(server.changes().getLast().getStamp()).isEqualTo(horizon + 1);
        });
  }

  @Test
  void theClientNeverSaysThatItHasFinishedWithAWriteThatItStillRetries() {
    run(
        (_, cluster, server) -> {
          server.onChange = it -> it.getNumber() == 1 ? refusal(Reason.OVERLOADED, 0) : APPLIED;
          Table table = cluster.table();
          CompletableFuture<WriteResult> stalled = table.writeAsync(put("a"));
          table.write(put("b"));
          table.write(put("c"));
          assertThat(server.requests).allMatch(request -> request.getFinishedBelow() == 1);
          server.onChange = _ -> APPLIED;
          stalled.join();
          table.write(put("d"));
          assertThat(server.requests.getLast().getFinishedBelow()).isEqualTo(4);
        });
  }

  @Test
  void changesToOneRowInABatchKeepTheirOrderThroughRefusals() {
    run(
        (simulation, cluster, server) -> {
          var applied = new ArrayList<String>();
          server.onChange =
              change -> {
                if (simulation.random().nextBoolean()) {
                  return refusal(Reason.OVERLOADED, 0);
                }
                applied.add(change.getMutations(0).getPut().getValue().toStringUtf8());
                return APPLIED;
              };
          List<String> values = IntStream.range(0, 20).mapToObj(Integer::toString).toList();
          cluster
              .table()
              .writeAll(values.stream().map(v -> RowChange.of("a").put("f", "q", v)).toList());
          assertThat(applied).isEqualTo(values);
        });
  }

  @Test
  void aBatchGoesOnWithARowAfterAnInvalidChangeOnlyIfThatCannotLandLater() {
    for (boolean inDoubt : List.of(false, true)) {
      run(
          (_, cluster, server) -> {
            server.onChange =
                it ->
                    it.getNumber() > 1
                        ? APPLIED
                        : refusal(
                            inDoubt && server.requests.size() == 1
                                ? Reason.UNCERTAIN
                                : Reason.INVALID,
                            0);
            var failure =
                failureOf(() -> cluster.table().writeAll(List.of(put("a"), put("a"), put("a"))));
            assertThat(((BatchException) failure).failures()).hasSize(inDoubt ? 3 : 1);
            assertThat(server.changes().stream().filter(it -> it.getNumber() > 1))
                .hasSize(inDoubt ? 0 : 2);
          });
    }
  }

  @Test
  void aBatchSaysWhichOfItsChangesFailed() {
    run(
        (_, cluster, server) -> {
          server.onChange = it -> it.getNumber() == 2 ? refusal(Reason.INVALID, 0) : APPLIED;
          var failure =
              failureOf(() -> cluster.table().writeAll(List.of(put("a"), put("b"), put("c"))));
          assertThat(((BatchException) failure).failures()).containsOnlyKeys(1);
        });
  }

  @Test
  void anUnknownTableAFullClientAndAClosedOneFailAtOnce() {
    run(
        (simulation, cluster, server) -> {
          var client = cluster.connect(ClientOptions.DEFAULT.withMaxOutstandingBytes(1_000));
          assertFails(Code.NOT_FOUND, Effect.NONE, () -> client.table("x").write(put("a")));
          server.node.pause();
          CompletableFuture<WriteResult> held = client.table("t").writeAsync(put("a"));
          assertFails(Code.OVERLOADED, Effect.NONE, () -> client.table("t").write(put("b")));
          client.close();
          assertThat(held).isCompletedExceptionally();
          assertFails(Code.ABORTED, Effect.NONE, () -> client.table("t").write(put("c")));
          assertThat(simulation.elapsed()).isLessThan(ofMillis(100));
        });
  }

  @Test
  void whatIsTooLargeIsRefusedBeforeItIsSent() {
    var huge = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES + 1]);
    assertThatThrownBy(() -> RowChange.of(huge)).hasMessageContaining("a row key may have");
    assertThatThrownBy(() -> RowChange.of("")).hasMessageContaining("cannot be empty");
    assertThatThrownBy(() -> RowChange.of("a").put("f", ByteString.EMPTY, huge))
        .hasMessageContaining("a value may have");
  }

  private static Change withoutTimeLeft(Change change) {
    return change.toBuilder().clearTimeoutMillis().build();
  }

  private static RowChange put(String row) {
    return RowChange.of(row).put("f", "q", "v");
  }

  private static Outcome refusal(Reason reason, long horizon) {
    return Outcome.newBuilder()
        .setRefusal(Refusal.newBuilder().setReason(reason).setHorizon(horizon))
        .build();
  }

  private static RefloatException failureOf(ThrowingCallable call) {
    return catchThrowableOfType(RefloatException.class, call);
  }

  private static void assertFails(Code code, Effect effect, ThrowingCallable call) {
    assertThat(failureOf(call))
        .returns(code, RefloatException::code)
        .returns(effect, RefloatException::effect);
  }

  /** Runs a script on a few seeds, each time with one shard on one server. */
  private static void run(Script script) {
    for (long seed = 0; seed < 5; seed++) {
      Simulation.run(
          seed,
          simulation -> {
            var cluster = new ScriptedCluster(simulation);
            Server server = cluster.addServer();
            cluster.assign(1, "", "", server);
            script.run(simulation, cluster, server);
          });
    }
  }

  private interface Script {
    void run(Simulation simulation, ScriptedCluster cluster, Server server) throws Exception;
  }
}
