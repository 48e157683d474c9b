package io.refloat.gateway;

import static io.grpc.Metadata.ASCII_STRING_MARSHALLER;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.FeatureFlags;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.refloat.gateway.calls.CallDispatcher;
import io.refloat.knownbug.KnownBug;
import io.refloat.simulation.Simulation;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Attempts that say when they began, by a clock that may be wrong, and have 20 s. */
class HeldUpAttemptTest {
  @ParameterizedTest
  @CsvSource({"0,false", "3600,false", "-3600,false", "0,true", "3600,true", "-3600,true"})
  void whateverTheCallersClockSaysOnlyWhatWasHeldUpIsRefused(int secondsAhead, boolean proxy) {
    Simulation.run(
        1,
        simulation -> {
          var caller = new Caller(simulation);
          caller.secondsAhead = secondsAhead;
          caller.behindProxy = proxy;
          caller.deliver("prompt", caller.beginAttempt());
          simulation.driver().sleep(ofMinutes(10));

          Metadata first = caller.beginAttempt();
          Metadata second = caller.beginAttempt();
          simulation.driver().sleep(ofSeconds(20));
          caller.deliver("held up", first);
          simulation.driver().sleep(ofSeconds(5));
          caller.deliver("held up too", second);
          caller.deliver("prompt again", caller.beginAttempt());

          assertThat(caller.store.applied).containsExactly("prompt", "prompt again");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstAttemptOfAConnectionIsNotAppliedAfterItsDeadline(boolean proxy) {
    assertTheFirstAttemptIsRefusedAtItsDeadline(0, proxy);
  }

  @Test
  void theFirstAttemptOfACallerWhoseClockIsAheadIsNotAppliedAfterItsDeadline() {
    assertTheFirstAttemptIsRefusedAtItsDeadline(15, false);
  }

  /** It looks like one from a right clock that is 5 s old. */
  @Test
  @KnownBug(id = "K18", failsWith = "Expecting empty but was: [\"held up\"]")
  void norIsItIfItWasHeldUpBeforeAProxy() {
    assertTheFirstAttemptIsRefusedAtItsDeadline(15, true);
  }

  @Test
  void butItIsAppliedAtMostOnceAndWithinItsTimeout() {
    Simulation.run(
        1,
        simulation -> {
          var caller = new Caller(simulation);
          caller.secondsAhead = 15;
          caller.behindProxy = true;
          Metadata attempt = caller.beginAttempt();
          simulation.driver().sleep(ofSeconds(20));

          caller.deliver("held up", attempt);

          assertThat(caller.store.applied).hasSizeLessThan(2);
          assertThat(caller.store.timeoutsMillis).allMatch(millis -> millis <= 20_000);
        });
  }

  /** Nothing says that a proxy is there, and it answers the ping itself. */
  @Test
  void norIsOneFromARightClockBeforeAProxyThatAddsNoHeader() {
    Simulation.run(
        1,
        simulation -> {
          var caller = new Caller(simulation);
          Metadata attempt = caller.beginAttempt();
          caller.behindProxy = true;
          simulation.driver().sleep(ofSeconds(20));

          caller.deliver("held up", attempt);

          assertThat(caller.store.applied).isEmpty();
        });
  }

  /** The gateway gets the same bytes at the same times as in the test above. */
  @Test
  @KnownBug(id = "K18", failsWith = "[\"prompt\"]")
  void aPromptAttemptFromAClockThatIsBehindByItsTimeoutIsAppliedWithoutARetry() {
    Simulation.run(
        1,
        simulation -> {
          var caller = new Caller(simulation);
          caller.secondsAhead = -20;

          simulation.driver().sleep(ofSeconds(20));
          caller.deliver("prompt", caller.beginAttempt());

          assertThat(caller.store.applied).containsExactly("prompt");
        });
  }

  private static void assertTheFirstAttemptIsRefusedAtItsDeadline(
      long secondsAhead, boolean proxy) {
    Simulation.run(
        1,
        simulation -> {
          var caller = new Caller(simulation);
          caller.secondsAhead = secondsAhead;
          caller.behindProxy = proxy;
          Metadata attempt = caller.beginAttempt();
          simulation.driver().sleep(ofSeconds(20));

          caller.deliver("held up", attempt);

          assertThat(caller.store.applied).isEmpty();
        });
  }

  @Test
  void theStoreIsNotGivenTheTimeThatAnAttemptSpentOnItsWay() {
    Simulation.run(
        1,
        simulation -> {
          var caller = new Caller(simulation);
          Metadata attempt = caller.beginAttempt();
          simulation.driver().sleep(ofSeconds(8));

          caller.deliver("slow", attempt);

          assertThat(caller.store.timeoutsMillis.getFirst()).isBetween(11_000, 12_000);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 18})
  void aClockThatIsBehindByLessThanTheTimeoutCostsOneRepeat(int seconds) {
    Simulation.run(
        1,
        simulation -> {
          var caller = new Caller(simulation);
          caller.secondsAhead = -seconds;

          for (int i = 0; i < 3; i++) {
            simulation.driver().sleep(ofMinutes(1));
            caller.deliver("prompt", caller.beginAttempt());
            if (caller.store.applied.size() == i) {
              Metadata repeat = caller.beginAttempt();
              repeat.merge(caller.trailers);
              caller.deliver("repeated", repeat);
            }
          }

          assertThat(caller.store.timeoutsMillis).allMatch(it -> it > 10_000);
          assertThat(caller.store.timeoutsMillis.subList(1, 3)).allMatch(it -> it > 19_000);
          assertThat(caller.store.applied).hasSize(3).containsOnlyOnce("repeated");
        });
  }

  @Test
  void ifItsCallerMakesNoRetriesItIsAskedOnlyOnce() {
    Simulation.run(
        1,
        simulation -> {
          var caller = new Caller(simulation);
          caller.secondsAhead = -18;

          for (String value : List.of("first", "second", "third")) {
            simulation.driver().sleep(ofMinutes(1));
            caller.deliver(value, caller.beginAttempt());
          }

          assertThat(caller.store.applied).endsWith("second", "third");
        });
  }

  @Test
  void serversHearOfACallersClock() {
    Simulation.run(
        1,
        simulation -> {
          var caller = new Caller(simulation);

          Metadata attempt = caller.beginAttempt();
          simulation.driver().sleep(ofSeconds(3));

          caller.deliver("slow", attempt);

          assertThat(caller.store.aheadMicros.getFirst()).isNotZero();
        });
  }

  /** One that returns them proves itself at once, as CallersClockTest shows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastingLatenessIsTakenForAClockThatWasSetBackOnlyIfTheCallerKnowsNoCookies(boolean cookies) {
    Simulation.run(
        1,
        simulation -> {
          var caller = new Caller(simulation);
          caller.knowsCookies = cookies;
          caller.behindProxy = true;
          simulation.driver().sleep(ofMinutes(10));
          caller.secondsAhead = -60;

          for (int i = 0; i < 3; i++) {
            caller.deliver("try " + i, caller.beginAttempt());
            simulation.driver().sleep(ofSeconds(4));
          }

          assertThat(caller.store.applied).hasSize(cookies ? 0 : 1);
        });
  }

  /** A client with one connection. */
  private static final class Caller {
    final SimulatedGateways store;
    private final CallDispatcher gateway;
    private final Attributes connection;
    long secondsAhead;
    boolean knowsCookies = true;
    boolean behindProxy;
    Metadata trailers = new Metadata();
    private CompletableFuture<Boolean> pingAnswer = new CompletableFuture<>();
    private final Map<Metadata, Long> beganNanos = new HashMap<>();

    Caller(Simulation simulation) {
      store = new SimulatedGateways(simulation);
      gateway = store.add("gateway", 16 << 20);
      connection = HeldStream.connect(gateway, "client", () -> pingAnswer);
    }

    Metadata beginAttempt() {
      long micros = store.nodeOf("gateway").wallMicros() + secondsAhead * 1_000_000;
      byte[] features =
          FeatureFlags.newBuilder().setRoutingCookie(knowsCookies).build().toByteArray();
      var headers = new Metadata();
      headers.put(key("grpc-timeout"), "20S");
      headers.put(key("bigtable-client-attempt-epoch-usec"), Long.toString(micros));
      headers.put(key("bigtable-features"), Base64.getUrlEncoder().encodeToString(features));
      if (behindProxy) {
        headers.put(key("x-forwarded-for"), "caller");
      }
      beganNanos.put(headers, store.nodeOf("gateway").nanos());
      return headers;
    }

    /** A reset that follows the attempt is held up for a second more. A proxy sees none. */
    void deliver(String value, Metadata headers) throws Exception {
      var node = store.nodeOf("gateway");
      boolean givenUp = node.since(requireNonNull(beganNanos.get(headers))).toSeconds() >= 20;
      pingAnswer = new CompletableFuture<>();
      HeldStream<?> stream =
          SimulatedGateways.begin(gateway, SimulatedGateways.set(value), connection, headers)
              .arrive();
      if (givenUp && !behindProxy) {
        node.sleep(ofSeconds(1));
        stream.hangUp();
        pingAnswer.complete(true);
        node.sleep(ofSeconds(1));
      } else {
        pingAnswer.complete(true);
        stream.status.get();
        trailers = stream.trailers;
      }
    }

    private static Metadata.Key<String> key(String name) {
      return Metadata.Key.of(name, ASCII_STRING_MARSHALLER);
    }
  }
}
