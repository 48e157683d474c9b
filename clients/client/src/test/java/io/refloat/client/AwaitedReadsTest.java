package io.refloat.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.ScriptedCluster.Server;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Refusal;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Small reads whose callers wait meet each kind of trouble. */
class AwaitedReadsTest {
  private static final int READS = 10;

  @Test
  void slowReadsAreAnsweredWithoutBeingSentTwice() {
    run(
        scene -> {
          scene.server.node.pause();
          scene.read();
          scene.pass(ofSeconds(1));
          scene.server.node.resume();
          scene.pass(ofMillis(50));

          scene.assertAllAnswered();
          assertThat(scene.asked).hasSize(READS);
        });
  }

  @Test
  void theyFollowTheirShardWhetherItsNewsComesAtOnceOrLater() {
    for (int millis : List.of(0, 100)) {
      run(
          scene -> {
            Server heir = scene.cluster.addServer();
            heir.onGet = scene::answer;
            scene.server.node.pause();
            scene.read();
            scene.pass(ofMillis(millis));
            scene.cluster.assign(1, "", "", heir);
            scene.pass(ofMillis(50));

            scene.assertAllAnswered();
          });
    }
  }

  @Test
  void aServerThatHasAskedForAPauseIsSentNoNewOnes() {
    run(
        scene -> {
          var busy = Got.newBuilder();
          busy.getRefusalBuilder()
              .setReason(Refusal.Reason.OVERLOADED)
              .setHoldBack(true)
              .setRetryAfterMillis(500);
          scene.server.onGet = _ -> busy.build();
          scene.read();
          scene.pass(ofMillis(100));
          scene.server.onGet = scene::answer;
          scene.read();
          scene.pass(ofMillis(300));
          assertThat(scene.asked).isEmpty();

          scene.pass(ofMillis(200));
          scene.assertAllAnswered();
        });
  }

  @Test
  void theyTimeOut() {
    run(
        scene -> {
          scene.server.node.pause();
          scene.read();
          scene.pass(ClientOptions.DEFAULT.timeout().plusMillis(50));

          scene.assertAllFailed("no answer within");
        });
  }

  @Test
  void closingTheClientFailsThemAtOnce() {
    run(
        scene -> {
          scene.server.node.pause();
          scene.read();
          scene.client.close();

          scene.assertAllFailed("the client was closed");
        });
  }

  private interface Script {
    void play(Scene scene) throws Exception;
  }

  private static void run(Script script) {
    Simulation.run(1, simulation -> script.play(new Scene(simulation)));
  }

  private static final class Scene {
    final ScriptedCluster cluster;
    final Server server;
    final RefloatClient client;
    final List<Get> asked = new ArrayList<>();
    private final Simulation simulation;
    private final List<CompletableFuture<Optional<Row>>> reads = new ArrayList<>();

    Scene(Simulation simulation) {
      this.simulation = simulation;
      cluster = new ScriptedCluster(simulation);
      server = cluster.addServer();
      cluster.assign(1, "", "", server);
      client = cluster.connect(ClientOptions.DEFAULT);
      assertThat(client.table("t").get("learns the map")).isEmpty();
      server.onGet = this::answer;
    }

    Got answer(Get get) {
      asked.add(get);
      var got = Got.newBuilder();
      got.getRowBuilder().setKey(get.getRow()).addCellsBuilder().setFamily("f");
      return got.build();
    }

    void read() {
      Table table = client.table("t").awaited();
      for (int i = 0; i < READS; i++) {
        reads.add(table.getAsync(copyFromUtf8("r" + reads.size()), Cells.NEWEST));
      }
    }

    void assertAllAnswered() {
      assertThat(reads.stream().map(it -> it.resultNow().orElseThrow().key().toStringUtf8()))
          .isEqualTo(IntStream.range(0, reads.size()).mapToObj(i -> "r" + i).toList());
    }

    void assertAllFailed(String words) {
      reads.forEach(it -> assertThat(it.exceptionNow()).hasMessageContaining(words));
    }

    void pass(Duration time) throws InterruptedException {
      simulation.driver().sleep(time);
    }
  }
}
