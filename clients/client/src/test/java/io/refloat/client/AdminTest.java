package io.refloat.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.grpc.Status;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RefloatException.Effect;
import io.refloat.protocol.admin.CheckReceiptsReply;
import io.refloat.protocol.admin.SubmitReply;
import io.refloat.simulation.Simulation;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdminTest {
  @Test
  void aRefusalForOverloadIsNotFinalSinceAnEarlierCopyMayStillRun() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          var tokens = new ArrayList<String>();
          cluster.onSubmit =
              request -> {
                tokens.add(request.getToken());
                return tokens.size() == 1
                    ? new CompletableFuture<>()
                    : CompletableFuture.failedFuture(
                        Status.RESOURCE_EXHAUSTED.asRuntimeException());
              };
          Admin admin = cluster.connect(ClientOptions.DEFAULT).admin();

          RefloatException failure =
              catchThrowableOfType(
                  RefloatException.class, () -> admin.submit(OperationRequest.dropTable("t")));

          assertThat(tokens).hasSize(2).containsOnly(tokens.getFirst());
          assertThat(failure)
              .returns(Code.OVERLOADED, RefloatException::code)
              .returns(Effect.UNKNOWN, RefloatException::effect);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"DEADLINE_EXCEEDED", "NOT_FOUND", "RESOURCE_EXHAUSTED", "PERMISSION_DENIED"})
  void anOperationThatWasAcceptedMayHappenHoweverTheWaitForItFails(Status.Code code) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          cluster.onSubmit = _ -> completedFuture(SubmitReply.newBuilder().setId(17).build());
          cluster.onGetOperation = _ -> failedFuture(code.toStatus().asRuntimeException());

          assertThat(failureOfADrop(cluster))
              .hasMessageContaining("operation 17")
              .returns(Effect.UNKNOWN, RefloatException::effect);
        });
  }

  @Test
  void aDenialIsFinalOnlyIfNoEarlierCopyWasSent() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          var copies = new AtomicInteger();
          cluster.onSubmit =
              _ ->
                  failedFuture(
                      (copies.incrementAndGet() == 1
                              ? Status.UNAVAILABLE
                              : Status.PERMISSION_DENIED)
                          .asRuntimeException());

          assertThat(failureOfADrop(cluster).effect()).isEqualTo(Effect.UNKNOWN);
          assertThat(failureOfADrop(cluster).effect()).isEqualTo(Effect.NONE);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "this client is too new: the cluster does not know the fields [170] of SubmitRequest",
        "that needs cluster version 6, and the cluster is at 5: see 'refloat upgrade status'"
      })
  void soIsARefusalThatAnUpgradeWouldEnd(String words) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          var copies = new AtomicInteger();
          Status refusal = Status.INVALID_ARGUMENT.withDescription(words);
          cluster.onSubmit =
              _ ->
                  failedFuture(
                      (copies.incrementAndGet() == 1 ? Status.UNAVAILABLE : refusal)
                          .asRuntimeException());

          assertThat(failureOfADrop(cluster).effect()).isEqualTo(Effect.UNKNOWN);
          assertThat(failureOfADrop(cluster).effect()).isEqualTo(Effect.NONE);
        });
  }

  @Test
  void aLossAmongManyReceiptsIsReportedToACoordinatorThatTakesOnlySmallQuestions() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          var ids = new AtomicInteger(1 << 30);
          var accepted = SubmitReply.newBuilder().setSubmittedMicros(1L << 51);
          cluster.onSubmit = _ -> completedFuture(accepted.setId(ids.incrementAndGet()).build());
          cluster.onCheckReceipts =
              request -> {
                var reply = CheckReceiptsReply.newBuilder();
                if (request.getOperationsList().getLast().getId() == ids.get()) {
                  reply.addLostOperations(ids.get());
                }
                return request.getSerializedSize() > 16 << 10
                    ? failedFuture(Status.INVALID_ARGUMENT.asRuntimeException())
                    : completedFuture(reply.build());
              };
          cluster.assign(1, "", "", cluster.addServer());
          cluster.nameGeneration(2);
          RefloatClient client = cluster.connect(ClientOptions.DEFAULT);
          for (int i = 0; i < 1_300; i++) {
            client.admin().submit(OperationRequest.flushTable("t"));
          }

          assertThat(catchThrowableOfType(RefloatException.class, () -> client.table("t").get("r")))
              .hasMessageContaining("the cluster has lost an operation");
        });
  }

  private static RefloatException failureOfADrop(ScriptedCluster cluster) {
    Admin admin = cluster.connect(ClientOptions.DEFAULT).admin();
    return catchThrowableOfType(
        RefloatException.class, () -> admin.run(OperationRequest.dropTable("t")));
  }
}
