package io.refloat.drill.simulated;

import io.grpc.MethodDescriptor;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.server.ahead.InheritedManifest;
import io.refloat.server.ahead.ManifestPlace;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Overhears what coordinators order servers to do, just before it is sent. */
final class Wiretap {
  private final Set<Long> epochsClosed = new HashSet<>();
  private final SharedStorage storage;
  private final Set<Long> recoveredFromRuns = new HashSet<>();
  private String table = "";
  private Consumer<String> listener = _ -> {};
  private Consumer<List<String>> recoveryListener = _ -> {};

  Wiretap(SharedStorage storage) {
    this.storage = storage;
  }

  /** How many dead servers have had a shard opened from runs that they had split ahead. */
  int recoveriesFromRuns() {
    return recoveredFromRuns.size();
  }

  /** Tells {@code listener} the host of each first order to close a shard of {@code table}. */
  void onClose(String table, Consumer<String> listener) {
    this.table = table;
    this.listener = listener;
  }

  /** Tells {@code listener} the hosts of the heir and the splitters in each order to inherit. */
  void onInheritance(Consumer<List<String>> listener) {
    recoveryListener = listener;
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

  private boolean needsRuns(CommandRequest order, DeadLog log) {
    long dead = log.getIncarnation();
    var manifest = new InheritedManifest(storage, dead, ManifestPlace.decode(log.getManifest()));
    try {
      return order.getCommandsList().stream()
          .flatMap(command -> command.getOpen().getBequestsList().stream())
          .filter(bequest -> bequest.getDeadIncarnation() == dead)
          .map(
              bequest ->
                  manifest.runsOf(new Epoch(bequest.getEpoch()), bequest.getFlushedThrough()))
          .anyMatch(runs -> !runs.isEmpty());
    } catch (StorageException | CorruptDataException _) {
      return false; // the order is stale, or else the heir will meet the same failure
    }
  }

  private void overhear(Address to, CommandRequest order) {
    if (order.getDeadLogsCount() > 0) {
      Stream<String> splitters =
          order.getDeadLogsList().stream()
              .flatMap(log -> log.getSplittersList().stream())
              .map(splitter -> Address.parse(splitter.getAddress()).host());
      recoveryListener.accept(Stream.concat(Stream.of(to.host()), splitters).toList());
    }
    for (DeadLog log : order.getDeadLogsList()) {
      if (log.hasManifest() && needsRuns(order, log)) {
        recoveredFromRuns.add(log.getIncarnation());
      }
    }
    if (order.getSchemasList().stream().anyMatch(schema -> schema.getName().equals(table))) {
      for (ShardCommand command : order.getCommandsList()) {
        if (command.hasClose() && epochsClosed.add(command.getEpoch())) {
          listener.accept(to.host());
        }
      }
    }
  }
}
