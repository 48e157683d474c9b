package io.refloat.drill.simulated;

import io.grpc.MethodDescriptor;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.ShardCommand;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Overhears what coordinators order servers to do, just before it is sent. */
final class Wiretap {
  private final Set<Long> epochsClosed = new HashSet<>();
  private String table = "";
  private Consumer<String> listener = _ -> {};

  /** Tells {@code listener} the host of each first order to close a shard of {@code table}. */
  void onClose(String table, Consumer<String> listener) {
    this.table = table;
    this.listener = listener;
  }

  Network on(Network network) {
    return new Network() {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        if (request instanceof CommandRequest order) {
          overhear(to, order);
        }
        return network.call(to, method, request, timeout);
      }

      @Override
      public Listener listen(Address address, Routes routes) {
        return network.listen(address, routes);
      }

      @Override
      public void close() {
        network.close();
      }
    };
  }

  private void overhear(Address to, CommandRequest order) {
    if (order.getSchemasList().stream().anyMatch(schema -> schema.getName().equals(table))) {
      for (ShardCommand command : order.getCommandsList()) {
        if (command.hasClose() && epochsClosed.add(command.getEpoch())) {
          listener.accept(to.host());
        }
      }
    }
  }
}
