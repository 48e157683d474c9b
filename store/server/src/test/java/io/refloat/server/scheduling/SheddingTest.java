package io.refloat.server.scheduling;

import static io.refloat.server.scheduling.ModelServer.CAPACITY;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.server.scheduling.Caller.Priority;
import io.refloat.server.scheduling.ModelServer.Client;
import io.refloat.server.scheduling.ModelServer.End;
import io.refloat.server.scheduling.ModelServer.Request;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SheddingTest {
  private static final Duration USUAL = ofSeconds(70);
  private static final Caller OTHER = new Caller("other", Priority.NORMAL);

  @ParameterizedTest
  @CsvSource({"2, 2", "2, 70", "5, 2", "5, 70"})
  void overloadIsServedAtTheCapacityAndLeavesNoQueue(int times, int timeoutS) {
    run(
        (_, server) -> {
          Client client = server.new Client(Caller.NAMELESS, ofSeconds(timeoutS));
          client.offer(0.7, 5);
          client.offer(times, 30);
          client.offer(0.7, 5);
          server.pass(ofSeconds(1));

          assertThat(answeredBetween(server, 5, 35)).isGreaterThan(30 * CAPACITY * 95 / 100);
          assertThat(server.ended).noneMatch(it -> it.end() == End.TIMED_OUT);
          assertThat(server.where(it -> it.madeS() > 11)).allMatch(it -> it.tookS() < 0.25);
          assertThat(server.where(it -> it.madeS() > 37))
              .allMatch(it -> it.end() == End.ANSWERED && it.tookS() < 0.02);
          assertThat(server.where(it -> it.madeS() > 13 && it.end() == End.SHED))
              .as("refusals that the server had to make itself")
              .hasSizeLessThan(22 * CAPACITY / 2);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 50})
  void nearlyAllOfTheExcessIsRefusedInTheClients(int count) {
    run(
        (node, server) -> {
          for (int i = 0; i < count; i++) {
            Client client = server.new Client(Caller.NAMELESS, USUAL);
            node.start("client", () -> client.offer(5.0 / count, 30));
            server.pass(ofMillis(1));
          }
          server.pass(ofSeconds(30));

          assertThat(answeredBetween(server, 10, 30)).isGreaterThan(20 * CAPACITY * 9 / 10);
          assertThat(server.where(it -> it.madeS() > 10 && it.end() == End.SHED).size())
              .as("refusals that the server had to make itself")
              .isLessThan(20 * CAPACITY / 10);
        });
  }

  @Test
  void aShortWaitIsNotBoughtWithThroughput() {
    run(
        (_, server) -> {
          server.surchargeOnThePrompt = server.serviceTime;
          server.new Client(Caller.NAMELESS, USUAL).offer(5, 40);

          assertThat(answeredBetween(server, 10, 40)).isGreaterThan(30 * CAPACITY * 85 / 100);
        });
  }

  @Test
  void aFloodThatFillsTheMemoryIsShedWithinItsFirstSeconds() {
    run(
        (_, server) -> {
          server.heapBytesEach = 128 << 10;
          server.new Client(Caller.NAMELESS, USUAL).offer(5, 2);

          assertThat(server.ended).anyMatch(it -> it.end() == End.REFUSED_IN_THE_CLIENT);
        });
  }

  @Test
  void aBurstThatFillsItIsNot() {
    run(
        (_, server) -> {
          server.heapBytesEach = 128 << 10;
          Client client = server.new Client(Caller.NAMELESS, USUAL);
          client.offer(0.5, 2);
          IntStream.range(0, 20 * CAPACITY).forEach(_ -> client.make(false));
          client.offer(0.9, 10);

          assertThat(server.ended).extracting(Request::end).containsOnly(End.ANSWERED, End.NO_ROOM);
        });
  }

  @Test
  void aCallThatFindsNoRoomStaysAwayTheLongerTheLongerTheQueueIs() {
    run(
        (_, server) -> {
          server.heapBytesEach = 128 << 10;
          Client client = server.new Client(Caller.NAMELESS, USUAL);
          IntStream.range(0, 20 * CAPACITY).forEach(_ -> client.make(false));
          assertThat(server.lastPauseMillis).isEqualTo(20);

          server.pass(ofSeconds(2));
          IntStream.range(0, 20 * CAPACITY).forEach(_ -> client.make(false));
          assertThat(server.lastPauseMillis).isBetween(450, 500);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 128 << 10})
  void whatHasWaitedForAnInheritedShardPassesTheHeirsOldBacklog(int heapBytesEach) {
    run(
        (_, server) -> {
          server.heapBytesEach = heapBytesEach;
          Client bystander = server.new Client(Caller.NAMELESS, USUAL);
          IntStream.range(0, 20 * CAPACITY).forEach(_ -> bystander.make(false));
          Client orphan = server.new Client(Caller.NAMELESS, USUAL);
          orphan.asksAnInheritedShard = true;

          assertThat(orphan.make(true).join()).isEqualTo(End.ANSWERED);
          assertThat(server.nowS()).isLessThan(0.5);
        });
  }

  @Test
  void aThousandQuietCallersAreShedToo() {
    run(
        (node, server) -> {
          List<Client> clients =
              IntStream.range(0, 1_000)
                  .mapToObj(_ -> server.new Client(Caller.NAMELESS, USUAL))
                  .toList();
          while (server.nowS() < 30) {
            var _ = clients.get(node.random().nextInt(clients.size())).make(false);
            server.pass(ofMillis(server.nowS() < 25 ? 1 : 7));
          }

          assertThat(answeredBetween(server, 0, 25)).isGreaterThan(25 * CAPACITY * 95 / 100);
          assertThat(server.where(it -> it.madeS() > 6)).allMatch(it -> it.tookS() < 0.25);
          assertThat(server.where(it -> it.madeS() > 27)).allMatch(it -> it.end() == End.ANSWERED);
        });
  }

  @Test
  void anOverloadThatComesBackAfterALullIsShedAtOnce() {
    run(
        (_, server) -> {
          Client client = server.new Client(Caller.NAMELESS, USUAL);
          client.offer(5, 10);
          client.offer(0.5, 3);
          client.offer(5, 10);

          assertThat(server.where(it -> it.madeS() > 10)).allMatch(it -> it.tookS() < 1);
        });
  }

  @Test
  void soIsOneInWhichMostRequestsAreRetriesOfLostCalls() {
    run(
        (_, server) -> {
          Client client = server.new Client(Caller.NAMELESS, USUAL);
          while (server.nowS() < 40) {
            List.of(
                    client.make(false),
                    client.repeatAfterALostCall(),
                    client.repeatAfterALostCall())
                .forEach(_ -> server.pass(ofMillis(4)));
          }

          assertThat(server.where(it -> it.end() == End.SHED)).isNotEmpty();
        });
  }

  @Test
  void aBurstIsNotOverloadHoweverLongItTakes() {
    run(
        (_, server) -> {
          Client client = server.new Client(Caller.NAMELESS, USUAL);
          client.offer(0.5, 2);
          IntStream.range(0, 20 * CAPACITY).forEach(_ -> client.make(false));
          client.offer(0.5, 45);

          assertThat(server.ended).allMatch(it -> it.end() == End.ANSWERED);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void norIsACallerThatKeepsAWindowFull(int secondsOfWork) {
    run(
        (_, server) -> {
          Client client = server.new Client(Caller.NAMELESS, USUAL);
          IntStream.range(0, secondsOfWork * CAPACITY).forEach(_ -> keepOneOut(client));
          server.pass(ofSeconds(60));

          assertThat(server.ended)
              .hasSizeGreaterThan(55 * CAPACITY)
              .allMatch(it -> it.end() == End.ANSWERED);
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "4, 70", "30, 70"})
  void norIsWhatAPauseLeaves(int pauseS, int timeoutS) {
    run(
        (_, server) -> {
          Client client = server.new Client(Caller.NAMELESS, ofSeconds(timeoutS));
          client.offer(0.88, 5);
          server.stall(ofSeconds(pauseS));
          client.offer(0.88, pauseS + 30);

          assertThat(server.ended).allMatch(it -> it.end() == End.ANSWERED);
        });
  }

  /** Its load grows by a quarter, and for ten seconds it is cold and has half of its speed. */
  @Test
  void norIsAnHeirsBacklog() {
    run(
        (_, server) -> {
          Client client = server.new Client(Caller.NAMELESS, USUAL);
          client.offer(0.7, 10);
          server.serviceTime = server.serviceTime.multipliedBy(2);
          IntStream.range(0, CAPACITY * 7 / 10).forEach(_ -> client.make(true));
          client.offer(0.88, 10);
          server.serviceTime = server.serviceTime.dividedBy(2);
          client.offer(0.88, 40);

          assertThat(server.ended).allMatch(it -> it.end() == End.ANSWERED);
        });
  }

  @Test
  void aServerThatStaysSlowAnswersWhatItCanPromptly() {
    run(
        (_, server) -> {
          Client client = server.new Client(Caller.NAMELESS, USUAL);
          client.offer(0.7, 10);
          server.serviceTime = server.serviceTime.multipliedBy(4);
          client.offer(0.7, 60);

          assertThat(answeredBetween(server, 10, 70)).isGreaterThan(60 * CAPACITY / 4 * 9 / 10);
          assertThat(server.where(it -> it.madeS() > 45)).allMatch(it -> it.tookS() < 0.5);
        });
  }

  /** As when the survivors of a loss can carry nearly all of the load. */
  @Test
  void aSmallShortfallThatLastsLeavesNoLongQueue() {
    run(
        (_, server) -> {
          Client client = server.new Client(Caller.NAMELESS, USUAL);
          client.offer(0.95, 10);
          server.serviceTime = server.serviceTime.multipliedBy(5).dividedBy(4);
          client.offer(0.95, 80);

          assertThat(server.ended).allMatch(it -> it.tookS() < 7);
        });
  }

  @Test
  void clientsWhoseEveryRequestWaitsLongAreStillServedAtTheCapacity() {
    run(
        (_, server) -> {
          server.delay = ofMillis(400);
          Client client = server.new Client(Caller.NAMELESS, USUAL);
          client.offer(3, 60);
          client.offer(0.7, 6);

          assertThat(answeredBetween(server, 0, 60)).isGreaterThan(60 * CAPACITY * 8 / 10);
          assertThat(server.where(it -> it.madeS() > 63)).allMatch(it -> it.end() == End.ANSWERED);
        });
  }

  @Test
  void oneCallersFloodCostsAnotherOfTheSameTableNothing() {
    run(
        (node, server) -> {
          node.start("flood", () -> server.new Client(Caller.NAMELESS, USUAL).offer(5, 20));
          server.new Client(OTHER, USUAL).offer(0.2, 20);

          assertThat(server.where(it -> it.caller().equals(OTHER)))
              .allMatch(it -> it.end() == End.ANSWERED && it.tookS() < 0.05);
          assertThat(server.ended).anyMatch(it -> it.end() == End.SHED);
        });
  }

  @Test
  void aCallerGainsNothingByUsingManyTables() {
    run(
        (_, server) -> {
          for (int table = 1; table <= 10; table++) {
            Client client = server.new Client(Caller.NAMELESS, USUAL);
            client.table = table;
            IntStream.range(0, 20).forEach(_ -> keepOneOut(client));
          }
          Client other = server.new Client(OTHER, USUAL);
          IntStream.range(0, 20).forEach(_ -> keepOneOut(other));
          server.pass(ofSeconds(10));

          assertThat(server.where(it -> it.caller().equals(OTHER)).size())
              .isBetween(4 * CAPACITY, 6 * CAPACITY);
        });
  }

  @Test
  void aCallerOfLowPriorityGetsLittleButNotNothing() {
    run(
        (_, server) -> {
          var low = new Caller("job", Priority.LOW);
          for (Caller caller : List.of(low, OTHER, Caller.NAMELESS)) {
            Client client = server.new Client(caller, USUAL);
            IntStream.range(0, 20).forEach(_ -> keepOneOut(client));
          }
          server.pass(ofSeconds(10));

          assertThat(server.where(it -> it.caller().equals(low)).size())
              .isBetween(CAPACITY / 4, CAPACITY);
        });
  }

  private static void keepOneOut(Client client) {
    var _ =
        client
            .make(false)
            .thenAccept(
                end -> {
                  if (end == End.ANSWERED) {
                    keepOneOut(client);
                  }
                });
  }

  private static int answeredBetween(ModelServer server, int fromS, int toS) {
    List<Request> answered = server.where(it -> it.end() == End.ANSWERED);
    return (int) answered.stream().filter(it -> it.endedS() >= fromS && it.endedS() < toS).count();
  }

  private static void run(BiConsumer<Environment, ModelServer> script) {
    Simulation.run(
        1, simulation -> script.accept(simulation.driver(), new ModelServer(simulation.driver())));
  }
}
