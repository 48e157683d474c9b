package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.ScriptedCluster.Server;
import io.refloat.environment.Environment;
import io.refloat.protocol.admin.SubmitReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClientIdTest {
  @Test
  void clientsWhoseOrdinaryRandomNumbersAreTheSameShareNoIdOrToken() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = cluster.addServer();
          cluster.assign(1, "", "", server);
          var tokens = new ArrayList<String>();
          cluster.onSubmit =
              request -> {
                tokens.add(request.getToken());
                return CompletableFuture.completedFuture(SubmitReply.getDefaultInstance());
              };

          for (String name : List.of("one", "other")) {
            SimulatedNode node = simulation.node(name);
            var client =
                RefloatClient.connect(
                    List.of(ScriptedCluster.COORDINATOR),
                    ClientOptions.DEFAULT,
                    node.network(),
                    predictable(node));
            client.table("t").write(RowChange.of("r").put("f", "q", "v"));
            client.admin().submit(OperationRequest.dropTable("t"));
          }

          assertThat(server.requests).map(WriteRequest::getClientId).doesNotHaveDuplicates();
          assertThat(tokens).hasSize(2).doesNotHaveDuplicates();
        });
  }

  private static Environment predictable(Environment real) {
    return (Environment)
        Proxy.newProxyInstance(
            Environment.class.getClassLoader(),
            new Class<?>[] {Environment.class},
            (_, method, arguments) ->
                method.getName().equals("random") ? new Random(1) : method.invoke(real, arguments));
  }
}
