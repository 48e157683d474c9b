package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A limit on a rate over 600 servers, in virtual time. */
class RatesOfAFleetTest {
  static Stream<Named<Consumer<RateModel>>> floods() {
    return Stream.of(
        Named.of("even", it -> it.addClients(2_000, 1_000, 20, it.anyServer())),
        Named.of("even and mild", it -> it.addClients(2_000, 1_000, 1.5, it.anyServer())),
        Named.of("uneven and shifting", it -> it.addClients(2_000, 1_000, 20, it.unevenly(7))),
        Named.of("one server", it -> it.addClients(2_000, 1_000, 20, () -> 0)),
        Named.of("rising keys", it -> it.addClients(200, 1_000, 20, () -> (int) (it.now / 3))),
        Named.of("one client", it -> it.addClients(1, 100_000, 10, it.anyServer())),
        Named.of("large changes", it -> it.addClients(10, 1_000_000, 10, it.anyServer())),
        Named.of(
            "with a takeover",
            it -> {
              it.addClients(2_000, 1_000, 20, it.unevenly(7));
              it.after(20, it::stopCoordinator);
              it.after(22, it::startCoordinator);
            }),
        Named.of(
            "rising keys with no coordinator",
            it -> {
              it.addClients(200, 1_000, 20, () -> (int) (it.now / 8));
              it.after(20, it::stopCoordinator);
            }));
  }

  @ParameterizedTest
  @MethodSource("floods")
  void aFloodIsKeptToWithinAFifthOfItsLimit(Consumer<RateModel> flood) {
    var model = new RateModel(600, 1);
    flood.accept(model);
    model.runUntil(45);

    for (int from = 5; from < 45; from += 20) {
      assertThat(model.rate(from, from + 20)).isBetween(0.8, 1.2);
    }
    // Fewer than three tries a second for each of 2,000 clients.
    assertThat(model.refusals).isLessThan(3 * 2_000 * 45);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.5, 3, 8})
  void aFloodThatHasOnlyStalledIsStillHeld(double seconds) {
    var model = new RateModel(6, 1);
    model.addClients(64, 10_000, 20, model.unevenly(7));
    model.after(100 - seconds, () -> model.stall(seconds));
    model.runUntil(110);

    assertThat(model.rate(100, 110)).isBetween(0.8, 1.2);
  }

  /** Their clients take seconds to drain, so such a stall is never silent. */
  @ParameterizedTest
  @CsvSource({"60, 2.2", "600, 2.2", "600, 3"})
  void soIsOneOnManyServers(int servers, double seconds) {
    var model = new RateModel(servers, 2);
    model.addClients(2_000, 1_000, 20, model.unevenly(7));
    model.after(100 - seconds, () -> model.stall(seconds));
    model.runUntil(110);

    assertThat(model.rate(100, 110)).isBetween(0.8, 1.2);
  }

  @Test
  @KnownBug(id = "TN6", failsWith = "while no coordinator is active")
  void andOneThatBeginsWithNoCoordinator() {
    var model = new RateModel(600, 1);
    model.after(3, model::stopCoordinator);
    model.after(4, () -> model.addClients(2_000, 1_000, 20, model.unevenly(7)));
    model.runUntil(15);

    assertThat(model.rate(10, 15)).as("while no coordinator is active").isBetween(0.8, 1.2);
  }

  @Test
  @KnownBug(id = "TN7", failsWith = "after it has spread")
  void andOneThatSpreadsFromOneServerToAll() {
    var model = new RateModel(600, 1);
    model.addClients(2_000, 1_000, 5, () -> model.now < 15 ? 0 : model.random.nextInt(600));
    model.runUntil(25);

    assertThat(model.rate(15, 25)).as("after it has spread").isBetween(0.8, 1.2);
  }

  @Test
  void aCallerWithinItsLimitIsNeverRefusedWhereverItsTrafficGoes() {
    var model = new RateModel(600, 1);
    model.addClients(2_000, 1_000, 0.85, model.unevenly(3));
    model.after(10, model::stopCoordinator);
    model.after(25, model::startCoordinator);
    model.runUntil(40);

    assertThat(model.rate(1, 40)).isBetween(0.8, 0.9);
    assertThat(model.refusals).isZero();
  }
}
