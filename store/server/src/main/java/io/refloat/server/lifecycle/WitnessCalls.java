package io.refloat.server.lifecycle;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.Anchor;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.Peers;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.WitnessRequest;
import io.refloat.storage.SharedStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Whom a server asks for their clocks. The list outlasts the coordinator that gave it. */
public final class WitnessCalls {
  private static final int ASKED_AT_FIRST = 2;

  private final Network network;
  private final String rack;
  private final Supplier<List<Address>> coordinators;
  private final SharedStorage storage;
  private final Environment environment;
  private final Timeouts timeouts;
  private final SilenceFeed silence;

  /** Those whose last answer was late, or none. They are not among the first that are asked. */
  private final Set<String> slow = ConcurrentHashMap.newKeySet();

  /** As their answers name them. */
  private final Map<String, String> machinesOfNodes = new ConcurrentHashMap<>();

  private volatile ClusterTime told = ClusterTime.getDefaultInstance();

  public WitnessCalls(
      Network network,
      String machine,
      Supplier<List<Address>> coordinators,
      SharedStorage storage,
      SilenceFeed silence,
      Environment environment,
      Timeouts timeouts) {
    this.network = network;
    rack = TimeWire.rackOf(machine);
    this.coordinators = coordinators;
    this.storage = storage;
    this.environment = environment;
    this.timeouts = timeouts;
    this.silence = silence;
  }

  Executor afterTurn() {
    return network.afterTurn(environment);
  }

  void take(ClusterTime time) {
    told = time;
    slow.retainAll(time.getWitnessesList());
  }

  Peers peers() {
    ClusterTime time = told;
    List<String> servers =
        Stream.concat(time.getWitnessesList().stream(), time.getNeighboursList().stream()).toList();
    return new Peers(servers, time.getListsAll(), time.getWitnessesCount() > 0);
  }

  /** Two servers of other machines. The calls end after a short wait. */
  List<CompletableFuture<ClockReading>> askAFew() {
    return told.getWitnessesList().stream()
        .filter(it -> !slow.contains(it) && !silence.current().suspected().contains(it))
        .limit(ASKED_AT_FIRST)
        .map(this::askBriefly)
        .toList();
  }

  List<CompletableFuture<ClockReading>> askAll(Peers peers) {
    var calls = new ArrayList<>(storage.readClocks(ClockLimits.STORAGE_NODES_ASKED));
    peers.nodes().forEach(it -> calls.add(askServer(it)));
    coordinators.get().forEach(it -> calls.add(ask(it, MembershipGrpc.getWitnessMethod())));
    return calls;
  }

  boolean isInAnotherRack(String otherMachine) {
    String other = TimeWire.rackOf(otherMachine);
    return !other.isEmpty() && !other.equals(rack);
  }

  /** Those that {@link #askEveryMachine} asks, and whose clocks can be compared with this one. */
  Set<String> knownMachines(List<Anchor> anchors) {
    var machines = new HashSet<String>();
    everyServer().forEach(it -> machines.add(machineOf(it)));
    coordinators.get().forEach(it -> machines.add(machineOf(it.toString())));
    machines.addAll(machinesOfStorage(anchors));
    return machines;
  }

  List<CompletableFuture<ClockReading>> askEveryMachine(List<Anchor> anchors) {
    var calls =
        new ArrayList<>(
            asksAllOfStorage(anchors)
                ? storage.readEveryClock()
                : storage.readClocks(ClockLimits.STORAGE_NODES_ASKED));
    everyServer()
        .forEach(it -> calls.add(askEvenIfLost(Address.parse(it), HostingGrpc.getWitnessMethod())));
    coordinators
        .get()
        .forEach(it -> calls.add(askEvenIfLost(it, MembershipGrpc.getWitnessMethod())));
    return calls;
  }

  /** With three racks, which the few anchored file nodes show, no log lies in just one. */
  boolean asksAllOfStorage(List<Anchor> anchors) {
    List<String> machines = machinesOfStorage(anchors);
    return !machines.isEmpty()
        && machines.stream().filter(this::isInAnotherRack).map(TimeWire::rackOf).distinct().count()
            < 2;
  }

  private Stream<String> everyServer() {
    ClusterTime time = told;
    return Stream.concat(time.getWitnessesList().stream(), time.getEvictedList().stream());
  }

  private static List<String> machinesOfStorage(List<Anchor> anchors) {
    return anchors.stream().filter(Anchor::isStorage).map(Anchor::machine).toList();
  }

  private String machineOf(String node) {
    String named = machinesOfNodes.get(node);
    return named != null ? named : TimeWire.machine(Address.parse(node).host(), rack);
  }

  private CompletableFuture<ClockReading> askBriefly(String server) {
    CompletableFuture<ClockReading> call = askServer(server).copy();
    Environment.Alarm late = environment.after(briefWait(), () -> call.cancel(false));
    return call.whenComplete(
        (_, failure) -> {
          late.cancel();
          if (failure != null) {
            slow.add(server);
          }
        });
  }

  private Duration briefWait() {
    return environment.stretched(timeouts.lag());
  }

  private CompletableFuture<ClockReading> askServer(String server) {
    long sent = environment.nanos();
    return ask(Address.parse(server), HostingGrpc.getWitnessMethod())
        .whenComplete(
            (_, failure) -> {
              if (failure == null && environment.since(sent).compareTo(briefWait()) <= 0) {
                slow.remove(server);
              }
            });
  }

  private CompletableFuture<ClockReading> ask(
      Address node, MethodDescriptor<WitnessRequest, ClockReport> method) {
    if (silence.current().lost().contains(node.toString())) {
      // It counts as silent, as it would after the wait.
      return CompletableFuture.failedFuture(Status.UNAVAILABLE.asRuntimeException());
    }
    return askEvenIfLost(node, method);
  }

  private CompletableFuture<ClockReading> askEvenIfLost(
      Address node, MethodDescriptor<WitnessRequest, ClockReport> method) {
    return TimeWire.ask(network, node, method, environment, timeouts.clockSkew())
        .thenApply(
            reading -> {
              machinesOfNodes.put(reading.node(), reading.machine());
              return reading;
            });
  }
}
