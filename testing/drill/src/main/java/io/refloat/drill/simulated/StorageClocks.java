package io.refloat.drill.simulated;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.Bounds;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.protocol.Address;
import io.refloat.protocol.Routes;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.FollowReply;
import io.refloat.protocol.files.FollowRequest;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.LogWriter;
import io.refloat.storage.NodeClock;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Stands for the file nodes of storage that is held in memory. They only show their clocks. */
final class StorageClocks {
  private static final int PORT = 9;

  private final String rack;
  private final Set<String> hosts = new TreeSet<>();

  StorageClocks(String rack) {
    this.rack = rack;
  }

  /** Makes a file node of a fresh process. */
  SimulatedNode serveOn(SimulatedNode node) {
    hosts.add(node.host());
    var clocks = new ProcessClocks(node);
    var routes = new Routes();
    routes.add(
        CopiesGrpc.getFollowMethod(),
        _ ->
            completedFuture(
                FollowReply.newBuilder().setClocks(TimeWire.encode(clocks.read())).build()));
    node.start("main", () -> node.network().listen(new Address(node.host(), PORT), routes));
    return node;
  }

  List<CompletableFuture<ClockReading>> read(SimulatedNode asker, int most) {
    return hosts.stream().limit(most).map(host -> read(asker, host)).toList();
  }

  /** As the file service does, it shows the clocks of three nodes with each confirmation. */
  LogWriter confirming(LogWriter log, SimulatedNode writer) {
    return new LogWriter() {
      @Override
      public CompletableFuture<Boolean> confirmUnfenced(Consumer<ClockReading> clocks) {
        CompletableFuture<?>[] shown =
            read(writer, 3).stream()
                .map(it -> it.thenAccept(clocks))
                .toArray(CompletableFuture<?>[]::new);
        return log.confirmUnfenced(clocks)
            .thenCombine(CompletableFuture.allOf(shown), (isUnfenced, _) -> isUnfenced)
            .exceptionally(_ -> false);
      }

      @Override
      public boolean showsClocks() {
        return true;
      }

      @Override
      public List<NodeClock> clocks() {
        return hosts.stream()
            .limit(3)
            .map(it -> new NodeClock(rack, () -> read(writer, it)))
            .toList();
      }

      @Override
      public CompletableFuture<Long> append(byte[] entry) {
        return log.append(entry);
      }

      @Override
      public void trim(long before) {
        log.trim(before);
      }

      @Override
      public void close() {
        log.close();
      }
    };
  }

  /** Of storage that shows a right wall clock, and no monotonic one. */
  ClockReading wallClock(SimulatedNode asker, SimulatedNode truth) {
    var clocks = new ProcessClocks.Values(0, 0, truth.wallMicros(), 0);
    return reading("storage", clocks, asker, ProcessClocks.monotonicMicros(asker));
  }

  private CompletableFuture<ClockReading> read(SimulatedNode asker, String host) {
    long sent = ProcessClocks.monotonicMicros(asker);
    return asker
        .network()
        .call(
            new Address(host, PORT),
            CopiesGrpc.getFollowMethod(),
            FollowRequest.getDefaultInstance(),
            Timeouts.DEFAULT.clockSkew())
        .thenApply(reply -> reading(host, TimeWire.decode(reply.getClocks()), asker, sent));
  }

  private ClockReading reading(
      String host, ProcessClocks.Values clocks, SimulatedNode asker, long sent) {
    var asked = new Bounds(sent, ProcessClocks.monotonicMicros(asker));
    return new ClockReading(host, TimeWire.machine(host, rack), true, clocks, asked, null);
  }
}
