package io.refloat.coordinator.time;

import static java.util.Comparator.comparingLong;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.environment.clock.Peers;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.ClusterTime;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Which servers have anchored clocks, and which of them to ask. Used on the core's thread only. */
final class ServerClocks {
  private static final int USUALLY_ASKED = 6;

  /** Every server seems wrong to a coordinator that is behind with its calls. */
  private static final int MOST_DOUBTFUL_ASKED = 16;

  private final String machine;

  /** By name, since the last cold start. One that was evicted stays, for it may only be asleep. */
  private final Map<String, ServerState> anchored = new TreeMap<>();

  /** Those whose last call showed no anchor of this cold start. */
  private final Map<String, ServerState> newcomers = new TreeMap<>();

  /** Those whose last call showed another time, from the one that has waited longest. */
  private final Map<String, ServerState> doubtful = new LinkedHashMap<>();

  private final Map<String, Long> lastCall = new HashMap<>();
  private long calls;
  private WitnessChoice witnesses = new WitnessChoice(List.of());
  private long machinesOfTheEvicted;

  /** One that is drained too has been taken away on purpose. */
  private List<String> mayReturn = List.of();

  /** Any server that an earlier coordinator knew may be anchored. */
  ServerClocks(String machine, ClusterState state) {
    this.machine = machine;
    state.servers().latest().forEach(this::anchored);
    follow(state);
  }

  static String machineOf(ServerState server) {
    return TimeWire.machine(server.address().host(), server.rack());
  }

  static String nodeOf(ServerState server) {
    return server.address().toString();
  }

  boolean hasHeardAny() {
    return calls > 0;
  }

  /** True if it has just become a newcomer. */
  boolean heard(ServerState server, boolean hasAnchor, boolean agrees) {
    lastCall.put(server.name(), ++calls);
    if (!hasAnchor) {
      return newcomers.put(server.name(), server) == null;
    }
    newcomers.remove(server.name());
    anchored(server);
    if (agrees) {
      doubtful.remove(server.name());
    } else {
      doubtful.put(server.name(), server);
    }
    return false;
  }

  void anchored(ServerState server) {
    anchored.put(server.name(), server);
  }

  void voidAnchors() {
    anchored.clear();
    doubtful.clear();
  }

  /** Takes in joins and evictions. */
  void follow(ClusterState state) {
    anchored.replaceAll((name, last) -> state.servers().named(name).orElse(last));
    newcomers.values().removeIf(it -> !state.servers().isLiving(it.incarnation()));
    lastCall.keySet().removeIf(it -> !anchored.containsKey(it) && !newcomers.containsKey(it));
    List<ServerState> alive =
        anchored.values().stream()
            .filter(it -> state.servers().isLiving(it.incarnation()))
            .toList();
    witnesses = witnesses.among(alive);
    List<ServerState> evicted =
        anchored.values().stream()
            .filter(it -> !state.servers().isLiving(it.incarnation()))
            .toList();
    machinesOfTheEvicted = evicted.stream().map(ServerClocks::machineOf).distinct().count();
    mayReturn =
        evicted.stream()
            .filter(it -> !state.directives().isDrained(it.name()))
            .map(ServerClocks::nodeOf)
            .toList();
  }

  /** Those that may be wrong or new, and a few that called last, on as many machines as can be. */
  Collection<ServerState> toAsk(boolean all) {
    List<ServerState> lastFirst =
        anchored.values().stream()
            .sorted(comparingLong(it -> -lastCall.getOrDefault(it.name(), 0L)))
            .toList();
    var machines = new HashSet<>(Set.of(machine));
    var spread = new LinkedHashSet<ServerState>();
    lastFirst.stream().filter(it -> machines.add(machineOf(it))).forEach(spread::add);
    spread.addAll(lastFirst);
    List<ServerState> due = doubtful.values().stream().limit(MOST_DOUBTFUL_ASKED).toList();
    due.forEach(it -> doubtful.remove(it.name()));
    var asked = new LinkedHashMap<String, ServerState>();
    Stream.concat(spread.stream().limit(all ? spread.size() : USUALLY_ASKED), due.stream())
        .forEach(it -> asked.put(it.name(), it));
    asked.putAll(newcomers);
    return asked.values();
  }

  Collection<ServerState> all() {
    return anchored.values();
  }

  Peers peers() {
    return new Peers(
        all().stream().map(ServerClocks::nodeOf).toList(),
        true,
        all().stream().anyMatch(it -> !machineOf(it).equals(machine)));
  }

  void nameWitnesses(ServerState server, ClusterTime.Builder time) {
    time.addAllWitnesses(witnesses.of(server)).addAllNeighbours(witnesses.onTheMachineOf(server));
    if (witnesses.areRacksFew()) {
      time.addAllEvicted(mayReturn);
    }
    time.setListsAll(witnesses.areAllOf(server) && machinesOfTheEvicted < 2);
  }
}
