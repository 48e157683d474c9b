package io.refloat.client;

import static io.refloat.protocol.admin.ShardLocation.State.OPENING;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.ScriptedCluster.Server;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How a backlog reaches a shard's new owner. */
class NewOwnerTest {
  private static final Outcome NOT_SERVING =
      Outcome.newBuilder()
          .setRefusal(Refusal.newBuilder().setReason(Refusal.Reason.NOT_SERVING))
          .build();

  @Test
  void oneRequestScoutsAShardThatIsOpeningAndAllFollowTheNewsThatItIsOpen() {
    run(
        scene -> {
          List<CompletableFuture<WriteResult>> backlog = scene.saveUp(100);
          scene.pass(ofSeconds(3));
          List<Long> sent = scene.heir.changes().stream().map(Change::getNumber).toList();
          assertThat(sent.subList(0, 8))
              .as("the first few, together")
              .containsExactly(2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L);
          assertThat(sent.subList(8, sent.size())).containsOnly(2L);

          scene.finishOpening();
          scene.cluster.opened();
          scene.pass(ofMillis(20));
          assertThat(backlog).allMatch(write -> write.resultNow().applied());
        });
  }

  /** As after a restart, when the map is old and the server has yet to get its shards. */
  @Test
  void aBacklogIsRefusedOnlyOnceByAShardThatTheMapCallsOpen() {
    run(
        scene -> {
          scene.cluster.opened();
          scene.pass(ofMillis(20));
          List<CompletableFuture<WriteResult>> backlog = scene.saveUp(1_000);
          scene.pass(ofSeconds(10));
          assertThat(scene.heir.changes()).hasSizeBetween(1_000, 1_050);

          scene.finishOpening();
          scene.pass(ofMillis(1_100));
          assertThat(backlog).allMatch(write -> write.resultNow().applied());
        });
  }

  @Test
  void theBacklogOfALongOutageUsesItsWholeCreditAndNoMore() {
    run(
        scene -> {
          List<CompletableFuture<WriteResult>> backlog = scene.saveUp(10_000);
          scene.pass(ofSeconds(10));
          scene.heir.requests.clear();
          scene.heir.answers = new CompletableFuture<>();
          scene.finishOpening();
          scene.cluster.opened();

          scene.pass(ofMillis(900));
          int sent = scene.heir.changes().size();
          assertThat(sent).isBetween(3_000, 4_500);
          scene.pass(ofSeconds(3));
          assertThat(scene.heir.changes().size()).as("before any call times out").isEqualTo(sent);

          scene.heir.answers.complete(true);
          scene.pass(ofMillis(200));
          assertThat(backlog).allMatch(write -> write.resultNow().applied());
        });
  }

  @Test
  void aServerThatIsSlowToAnswerGetsFewerAndLargerCalls() {
    run(
        scene -> {
          scene.finishOpening();
          scene.cluster.opened();
          scene.heir.answers = new CompletableFuture<>();
          var writes = new ArrayList<CompletableFuture<WriteResult>>();
          for (int i = 0; i < 400; i++) {
            writes.addAll(scene.saveUp(1));
            scene.pass(ofMillis(10));
          }
          assertThat(scene.heir.requests.size()).isLessThan(15);

          scene.heir.answers.complete(true);
          scene.pass(ofMillis(50));
          assertThat(writes).allMatch(write -> write.resultNow().applied());
        });
  }

  @Test
  void aScanThatCrossesAShardDoesNotWaitOutTheBacklogTwice() {
    run(
        scene -> {
          var starts = new ArrayList<String>();
          scene.heir.onScan =
              scan -> {
                String start = scan.getRange().getStart().toStringUtf8();
                starts.add(start);
                return start.equals("a")
                    ? ScanReply.newBuilder().setResumeAt(ByteString.copyFromUtf8("m")).build()
                    : ScanReply.getDefaultInstance();
              };
          scene.cluster.opened();
          scene.pass(ofMillis(20));

          Stream.concat(Stream.of("a"), Stream.generate(() -> "z").limit(2_000))
              .forEach(
                  start -> {
                    var _ =
                        scene
                            .table
                            .scan(Scan.range(ByteString.copyFromUtf8(start), ByteString.EMPTY))
                            .firstPageAsync();
                  });
          scene.pass(ofSeconds(10));

          assertThat(starts).hasSize(2_002);
          assertThat(starts.indexOf("m")).isLessThan(200);
        });
  }

  @Test
  void aBacklogFollowsItsScoutWhileTheCoordinatorIsAway() {
    run(
        scene -> {
          List<CompletableFuture<WriteResult>> backlog = scene.saveUp(100);
          scene.pass(ofMillis(100));
          scene.cluster.coordinator.kill();
          scene.finishOpening();
          scene.pass(ofMillis(300));
          assertThat(backlog).allMatch(write -> write.resultNow().applied());
        });
  }

  @Test
  void aScoutThatTimesOutStrandsNobody() {
    run(
        scene -> {
          CompletableFuture<WriteResult> scout = scene.saveUp(1).getFirst();
          scene.pass(ClientOptions.DEFAULT.timeout().dividedBy(2));
          List<CompletableFuture<WriteResult>> later = scene.saveUp(10);
          scene.simulation.await("it times out", ClientOptions.DEFAULT.timeout(), scout::isDone);

          scene.finishOpening();
          scene.pass(ofMillis(100));
          assertThat(later).allMatch(write -> write.resultNow().applied());
        });
  }

  @Test
  void aRefusalThatTheNewsHasOvertakenIsNotWaitedOut() {
    run(
        scene -> {
          CompletableFuture<WriteResult> scout = scene.saveUp(1).getFirst();
          scene.pass(ofSeconds(3));
          scene.heir.node.pause();
          scene.pass(ofSeconds(2));
          scene.cluster.opened();
          scene.pass(ofMillis(20));

          Outcome.Builder late = NOT_SERVING.toBuilder();
          late.getRefusalBuilder().setRetryAfterMillis(500);
          scene.heir.onChange =
              _ -> {
                scene.finishOpening();
                return late.build();
              };
          scene.heir.node.resume();
          scene.simulation.driver().await(scout, ofMillis(20));
        });
  }

  /** As on a starved machine: the shard opens just in time, and every call then takes a second. */
  @Test
  void theBacklogOfAShardThatOpensJustInTimeIsAnsweredWithinAMinute() {
    assertThatABacklogIsAnsweredInTime("v");
  }

  /** More arrives during each of those calls than the server's credit lets be in flight. */
  @Test
  @KnownBug(id = "T1", failsWith = "Expecting all elements of")
  void soIsOneOfLargerValues() {
    assertThatABacklogIsAnsweredInTime("v".repeat(4_000));
  }

  private static void assertThatABacklogIsAnsweredInTime(String value) {
    run(
        scene -> {
          SimulatedNode driver = scene.simulation.driver();
          var waits = new ArrayList<CompletableFuture<Duration>>();
          for (int tenth = 0; tenth < 50; tenth++) {
            long sent = driver.nanos();
            waits.add(scene.saveUp(100, value).getLast().thenApply(_ -> driver.since(sent)));
            scene.pass(ofMillis(100));
          }
          scene.pass(ofSeconds(53));

          scene.heir.onChange =
              _ -> {
                var answers = new CompletableFuture<Boolean>();
                scene.heir.answers = answers;
                scene.heir.node.after(ofSeconds(1), () -> answers.complete(true));
                return Outcome.getDefaultInstance();
              };
          scene.cluster.opened();

          assertThat(waits).map(CompletableFuture::join).allMatch(it -> it.toSeconds() < 60);
        });
  }

  private static RowChange put(String row) {
    return RowChange.of(row).put("f", "q", "v");
  }

  private static void run(Script script) {
    for (long seed = 0; seed < 5; seed++) {
      Simulation.run(seed, simulation -> script.run(new Scene(simulation)));
    }
  }

  private interface Script {
    void run(Scene scene) throws Exception;
  }

  /** An heir that has a shard of its own, and is opening the one that starts at "m". */
  private static final class Scene {
    final Simulation simulation;
    final ScriptedCluster cluster;
    final Server heir;
    final Table table;

    Scene(Simulation simulation) throws InterruptedException {
      this.simulation = simulation;
      cluster = new ScriptedCluster(simulation);
      heir = cluster.addServer();
      cluster.assign(1, "", "m", heir);
      cluster.assign(2, "m", "", cluster.addServer());
      table = cluster.table();
      table.write(put("m"));
      heir.onChange = _ -> NOT_SERVING;
      cluster.assign(2, "m", "", heir, OPENING);
      pass(ofMillis(20));
    }

    List<CompletableFuture<WriteResult>> saveUp(int writes) {
      return saveUp(writes, "v");
    }

    List<CompletableFuture<WriteResult>> saveUp(int writes, String value) {
      return table.writeAllAsync(
          IntStream.range(0, writes)
              .mapToObj(i -> RowChange.of("m" + i).put("f", "q", value))
              .toList());
    }

    void finishOpening() {
      heir.onChange = _ -> Outcome.getDefaultInstance();
    }

    void pass(Duration time) throws InterruptedException {
      simulation.driver().sleep(time);
    }
  }
}
