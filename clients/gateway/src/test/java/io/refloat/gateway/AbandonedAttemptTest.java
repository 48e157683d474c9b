package io.refloat.gateway;

import static io.refloat.gateway.SimulatedGateways.begin;
import static io.refloat.gateway.SimulatedGateways.set;
import static io.refloat.gateway.SimulatedGateways.setAtServersTime;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.Status;
import io.refloat.gateway.calls.CallDispatcher;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.CallerPings;
import io.refloat.simulation.Simulation;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** A caller gives a delete up, sends it again, and then writes. The first must not undo that. */
class AbandonedAttemptTest {
  private static final int MEMORY_BYTES = 16 << 20;
  private static final Mutation DELETE =
      Mutation.newBuilder().setDeleteFromRow(Mutation.DeleteFromRow.getDefaultInstance()).build();

  @Test
  void aGatewayThatWasCutOffFromTheStoreDoesNotSendWhatItsCallerHasGivenUp() {
    run(
        (simulation, store, gateway) -> {
          simulation.links().cut("first", "store");
          HeldStream<?> abandoned = begin(gateway, DELETE).arrive();
          simulation.driver().sleep(ofSeconds(10));
          abandoned.hangUp();

          retryElsewhereAndWrite(store);
          simulation.links().heal();
          simulation.driver().sleep(ofSeconds(80));

          assertThat(store.applied).containsExactly("delete", "newer");
        });
  }

  @Test
  void norIsAnyEntryOfABatchSentAgain() {
    run(
        (simulation, store, gateway) -> {
          store.refuses = "second"::equals;
          HeldStream<?> abandoned =
              batch(gateway, set("first"), setAtServersTime("second"), setAtServersTime("third"));
          simulation.driver().sleep(ofSeconds(10));
          abandoned.hangUp();

          store.refuses = _ -> false;
          simulation.driver().sleep(ofSeconds(80));

          assertThat(store.applied).containsExactly("first");
        });
  }

  @Test
  void noEntryFollowsOneOfItsRowWhoseOutcomeIsUnknown() {
    run(
        (simulation, store, gateway) -> {
          var ranged = Mutation.newBuilder();
          ranged
              .getDeleteFromColumnBuilder()
              .setFamilyName("f")
              .getTimeRangeBuilder()
              .setEndTimestampMicros(5);
          store.refuses = "delete"::equals;

          batch(gateway, ranged.build(), set("joined"), setAtServersTime("later")).status.get();

          assertThat(store.applied).isEmpty();
        });
  }

  /** By then the caller may have made the table again, and filled it. */
  @Test
  void theDropOfATableIsNotSubmittedOnceItsCallerHasGivenItUp() {
    run(
        (simulation, store, gateway) -> {
          simulation.links().cut("first", "store");
          HeldStream<?> abandoned = dropTable(gateway);
          simulation.driver().sleep(ofSeconds(15));
          abandoned.hangUp();

          CallDispatcher other = store.add("second", MEMORY_BYTES);
          assertThat(dropTable(other).status.get().isOk()).isTrue();
          assertThat(begin(other, set("newer")).arrive().status.get().isOk()).isTrue();
          simulation.links().heal();
          simulation.driver().sleep(ofSeconds(80));

          assertThat(store.applied).containsExactly("operation", "newer");
        });
  }

  /** The caller's connection has broken, and the gateway has yet to hear of that. */
  @Test
  void aWriteIsNotAppliedLongAfterItsCallerLastAnsweredAPing() {
    run(
        (simulation, store, gateway) -> {
          var answer = new AtomicReference<>(CompletableFuture.completedFuture(true));
          simulation.links().cut("first", "store");
          begin(
                  gateway,
                  DELETE,
                  HeldStream.connect(gateway, "client", () -> Objects.requireNonNull(answer.get())),
                  new Metadata())
              .arrive();
          simulation.driver().sleep(ofSeconds(1));
          answer.set(new CompletableFuture<>());
          simulation.driver().sleep(ofSeconds(1));

          retryElsewhereAndWrite(store);
          simulation.links().heal();
          simulation.driver().sleep(ofSeconds(20));

          assertThat(store.applied).containsExactly("delete", "newer");
        });
  }

  @Test
  void aCallerThatIsSlowToAnswerEveryPingIsStillServed() {
    run(
        (simulation, store, gateway) -> {
          CallerPings slow =
              () -> {
                var answer = new CompletableFuture<Boolean>();
                simulation.driver().after(ofSeconds(2), () -> answer.complete(true));
                return answer;
              };
          begin(gateway, DELETE, HeldStream.connect(gateway, "client", slow), new Metadata())
              .arrive();
          simulation.driver().sleep(ofSeconds(5));

          assertThat(store.applied).containsExactly("delete");
        });
  }

  @Test
  void aSilentCallerDoesNotKeepARowFromOthers() {
    run(
        (simulation, store, gateway) -> {
          var ranged = Mutation.newBuilder();
          ranged
              .getDeleteFromColumnBuilder()
              .setFamilyName("f")
              .getTimeRangeBuilder()
              .setEndTimestampMicros(5);
          begin(
                  gateway,
                  ranged.build(),
                  HeldStream.connect(gateway, "paused", CompletableFuture::new),
                  new Metadata())
              .arrive();
          simulation.driver().sleep(ofSeconds(1));

          HeldStream<?> other = begin(gateway, ranged.build()).arrive();
          simulation.driver().sleep(ofSeconds(1));

          assertThat(other.status).isCompletedWithValueMatching(Status::isOk);
        });
  }

  @Test
  void anOperationHasItsCallersDeadline() {
    run(
        (simulation, store, gateway) -> {
          var headers = new Metadata();
          headers.put(Metadata.Key.of("grpc-timeout", Metadata.ASCII_STRING_MARSHALLER), "3S");
          var drop = DeleteTableRequest.newBuilder().setName(GatewayCluster.resource("t")).build();

          HeldStream.begin(
                  gateway, BigtableTableAdminGrpc.getDeleteTableMethod(), drop, "client", headers)
              .arrive()
              .status
              .get();

          assertThat(store.deadlinesMillis.getFirst()).isBetween(2_000L, 3_000L);
        });
  }

  @Test
  void anOperationThatWaitsIsCancelledWhenItsCallerLeaves() {
    run(
        (simulation, store, gateway) -> {
          store.holdsOperations = true;
          HeldStream<?> abandoned = dropTable(gateway);
          simulation.driver().sleep(ofSeconds(1));
          assertThat(store.cancelled).isNotDone();

          abandoned.hangUp();
          simulation.driver().sleep(ofSeconds(1));

          assertThat(store.cancelled).isDone();
        });
  }

  /** A server begins no change that has waited there for longer than it was told. */
  @Test
  void theStoreIsToldOnlyTheTimeThatTheCallerHasLeft() {
    run(
        (simulation, store, gateway) -> {
          var headers = new Metadata();
          headers.put(Metadata.Key.of("grpc-timeout", Metadata.ASCII_STRING_MARSHALLER), "10S");
          store.refuses = _ -> true;
          HeldStream<?> call = begin(gateway, DELETE, "client", headers);
          simulation.driver().sleep(ofSeconds(2));

          call.arrive().status.get();

          assertThat(store.timeoutsMillis.getFirst()).isBetween(7_000, 8_000);
          assertThat(store.timeoutsMillis.getLast()).isLessThan(2_000);
        });
  }

  /** As after a pause, when the call's thread runs before the timer that would end the call. */
  @Test
  void noWriteIsBegunAfterItsCallersDeadlineThoughTheTimerIsLate() {
    run(
        (simulation, store, gateway) -> {
          var headers = new Metadata();
          headers.put(Metadata.Key.of("grpc-timeout", Metadata.ASCII_STRING_MARSHALLER), "10S");
          HeldStream<?> call = begin(gateway, DELETE, "client", headers);
          store.nodeOf("first").leap(ofSeconds(11));

          assertThat(call.arrive().status.get().getCode()).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
          assertThat(store.applied).isEmpty();
        });
  }

  /** By these two a server keeps an attempt from landing after its retry. */
  @Test
  void theStoreIsToldWhenTheCallerLastWaitedAndWhenItTriedAgain() {
    run(
        (simulation, store, gateway) -> {
          for (String attempt : List.of("0", "1")) {
            var headers = new Metadata();
            headers.put(
                Metadata.Key.of("bigtable-attempt", Metadata.ASCII_STRING_MARSHALLER), attempt);
            HeldStream<?> call = begin(gateway, DELETE, "client", headers);
            simulation.driver().sleep(ofSeconds(1));
            call.arrive().status.get();
          }

          assertThat(store.changes)
              .hasSize(2)
              .allMatch(it -> it.hasWaitedMicrosAgo() && it.getWaitedMicrosAgo() <= 300_000);
          assertThat(store.changes.getFirst().hasRetriedMicrosAgo()).isFalse();
          assertThat(store.changes.getLast().getRetriedMicrosAgo()).isBetween(1_000_000, 1_500_000);
        });
  }

  @Test
  void aGatewayThatHasHeardOfNoVersionAttendsItsOperations() {
    run(
        (simulation, store, gateway) -> {
          assertThat(dropTable(gateway).status.get().isOk()).isTrue();

          assertThat(store.submissions.getFirst().getAttendedSinceMicros()).isPositive();
        });
  }

  @Test
  void andTakesIdempotencyTokens() {
    run(
        (simulation, store, gateway) -> {
          var request =
              MutateRowRequest.newBuilder()
                  .setTableName(GatewayCluster.resource("t"))
                  .setRowKey(ByteString.copyFromUtf8("row"))
                  .addMutations(DELETE);
          request.getIdempotencyBuilder().setToken(ByteString.copyFromUtf8("a long token"));

          var call = HeldStream.begin(gateway, BigtableGrpc.getMutateRowMethod(), request.build());

          assertThat(call.arrive().status.get().getCode()).isEqualTo(Status.Code.OK);
        });
  }

  /** If its retry is not marked as one, no server can tell such an attempt from a new call. */
  @Test
  @KnownBug(id = "N22", failsWith = "[\"delete\", \"newer\", \"delete\"]")
  void anAttemptThatIsGivenUpBeforeItsDeadlineDoesNotLandAfterItsRetry() {
    run(
        (simulation, store, gateway) -> {
          HeldStream<?> abandoned = begin(gateway, DELETE);

          retryElsewhereAndWrite(store);
          abandoned.arrive();
          simulation.driver().sleep(ofSeconds(1));
          abandoned.hangUp();

          assertThat(store.applied).containsExactly("delete", "newer");
        });
  }

  @Test
  void butItLandsAtMostOnce() {
    run(
        (simulation, store, gateway) -> {
          HeldStream<?> abandoned = begin(gateway, DELETE);

          retryElsewhereAndWrite(store);
          abandoned.arrive();
          simulation.driver().sleep(ofSeconds(1));
          abandoned.hangUp();
          simulation.driver().sleep(ofSeconds(60));

          assertThat(store.applied).startsWith("delete", "newer").hasSizeLessThan(4);
        });
  }

  private static void retryElsewhereAndWrite(SimulatedGateways store) throws Exception {
    CallDispatcher other = store.add("second", MEMORY_BYTES);
    for (Mutation mutation : List.of(DELETE, set("newer"))) {
      assertThat(begin(other, mutation).arrive().status.get().isOk()).isTrue();
    }
  }

  private static HeldStream<?> dropTable(CallDispatcher gateway) {
    var drop = DeleteTableRequest.newBuilder().setName(GatewayCluster.resource("t")).build();
    return HeldStream.begin(gateway, BigtableTableAdminGrpc.getDeleteTableMethod(), drop).arrive();
  }

  private static HeldStream<?> batch(CallDispatcher gateway, Mutation... entries) {
    var request = MutateRowsRequest.newBuilder().setTableName(GatewayCluster.resource("t"));
    for (Mutation entry : entries) {
      request.addEntriesBuilder().setRowKey(ByteString.copyFromUtf8("row")).addMutations(entry);
    }
    return HeldStream.begin(gateway, BigtableGrpc.getMutateRowsMethod(), request.build()).arrive();
  }

  private static void run(Script script) {
    Simulation.run(
        1,
        simulation -> {
          var store = new SimulatedGateways(simulation);
          script.run(simulation, store, store.add("first", MEMORY_BYTES));
        });
  }

  private interface Script {
    void run(Simulation simulation, SimulatedGateways store, CallDispatcher gateway)
        throws Exception;
  }
}
