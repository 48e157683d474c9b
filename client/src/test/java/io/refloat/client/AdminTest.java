package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.grpc.Status;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RefloatException.Effect;
import io.refloat.simulation.Simulation;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
}
