package io.refloat.fileservice.client;

import static java.util.Comparator.comparing;

import io.refloat.environment.clock.Bounds;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.protocol.Address;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.clock.Clocks;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.files.FollowReply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads the clocks of file nodes, for the cluster's time. Thread-safe. */
final class NodeClocks {
  private final NodeDirectory nodes;

  NodeClocks(NodeDirectory nodes) {
    this.nodes = nodes;
  }

  List<CompletableFuture<ClockReading>> read(int most) {
    return askEach(spread().stream().limit(most), this::ask);
  }

  /** With the dead, and the catalog's members. */
  List<CompletableFuture<ClockReading>> readAll() {
    var calls =
        new ArrayList<>(
            askEach(
                nodes.catalogMembers().stream().sorted(comparing(Address::toString)),
                this::askMember));
    calls.addAll(
        askEach(nodes.lastKnown().stream().sorted(comparing(FileNodeInfo::name)), this::ask));
    return calls;
  }

  private CompletableFuture<ClockReading> askMember(Address member) {
    return TimeWire.ask(
        nodes.network(),
        member,
        HostingGrpc.getWitnessMethod(),
        nodes.environment(),
        nodes.timeouts().clockSkew());
  }

  /** The calls are made on a thread of their own, since making a channel takes long. */
  private <N> List<CompletableFuture<ClockReading>> askEach(
      Stream<N> whom, Function<N, CompletableFuture<ClockReading>> ask) {
    var begun = new CompletableFuture<Boolean>();
    List<CompletableFuture<ClockReading>> calls =
        whom.map(node -> begun.thenCompose(_ -> ask.apply(node))).toList();
    nodes.environment().start("read-clocks", () -> begun.complete(true));
    return calls;
  }

  /** The living: first one of each rack, then one of each other machine, and then the rest. */
  private Set<FileNodeInfo> spread() {
    List<FileNodeInfo> alive =
        nodes.lastKnown().stream()
            .filter(FileNodeInfo::alive)
            .sorted(comparing(FileNodeInfo::name))
            .toList();
    var racks = new HashSet<String>();
    var machines = new HashSet<String>();
    var ordered = new LinkedHashSet<FileNodeInfo>();
    alive.stream().filter(it -> racks.add(it.rack())).forEach(ordered::add);
    alive.stream().filter(it -> machines.add(machineOf(it))).forEach(ordered::add);
    ordered.addAll(alive);
    return ordered;
  }

  /** Makes a call whose answer shows the node's clocks. */
  CompletableFuture<ClockReading> readBy(
      FileNodeInfo node, Supplier<CompletableFuture<Clocks>> call) {
    long sent = now();
    return call.get().thenApply(clocks -> readingOf(node, clocks, sent));
  }

  private CompletableFuture<ClockReading> ask(FileNodeInfo node) {
    return readBy(
        node,
        () -> nodes.ping(node, nodes.timeouts().clockSkew()).thenApply(FollowReply::getClocks));
  }

  private ClockReading readingOf(FileNodeInfo node, Clocks clocks, long sent) {
    var asked = new Bounds(sent, now());
    return new ClockReading(
        node.name(), machineOf(node), true, TimeWire.decode(clocks), asked, null);
  }

  private long now() {
    return ProcessClocks.monotonicMicros(nodes.environment());
  }

  private static String machineOf(FileNodeInfo node) {
    return TimeWire.machine(node.address().host(), node.rack());
  }
}
