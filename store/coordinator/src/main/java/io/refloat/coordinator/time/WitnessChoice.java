package io.refloat.coordinator.time;

import io.refloat.coordinator.state.ServerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Chooses the servers that confirm a server's time: those least likely to be stopped along with it.
 * Each server begins at another place, so that all are asked about equally often.
 */
final class WitnessChoice {
  private static final int IN_OTHER_RACKS = 4;

  /** If other racks have too few machines, all of its own count: any might share its host. */
  private static final int IN_ITS_RACK = 2;

  private static final int ON_ITS_MACHINE = 2;

  private final TreeMap<String, List<ServerState>> racks = new TreeMap<>();
  private final Map<ServerState, List<String>> choices = new HashMap<>();
  private final Map<String, List<ServerState>> machines;
  private final List<ServerState> live;

  WitnessChoice(List<ServerState> live) {
    this.live = live;
    machines = live.stream().collect(Collectors.groupingBy(ServerClocks::machineOf));
    live.forEach(it -> racks.computeIfAbsent(it.rack(), _ -> new ArrayList<>()).add(it));
  }

  /** This choice again, unless the servers have changed. */
  WitnessChoice among(List<ServerState> present) {
    return present.equals(live) ? this : new WitnessChoice(present);
  }

  /** Their addresses. None is on its own machine, which has one clock for all. */
  List<String> of(ServerState server) {
    return server.stage() == ServerState.Stage.LIVE
        ? choices.computeIfAbsent(server, this::choose)
        : choose(server);
  }

  /** They may know a later time, but bear out no gap. */
  List<String> onTheMachineOf(ServerState server) {
    return machines.getOrDefault(ServerClocks.machineOf(server), List.of()).stream()
        .filter(it -> !it.address().equals(server.address()))
        .limit(ON_ITS_MACHINE)
        .map(it -> it.address().toString())
        .toList();
  }

  /** Whether its witnesses are all the servers of other machines. */
  boolean areAllOf(ServerState server) {
    int onItsMachine = machines.getOrDefault(ServerClocks.machineOf(server), List.of()).size();
    return of(server).size() + onItsMachine >= live.size();
  }

  /** Too few to outvote a host that holds its own rack, now or once a rack is lost. */
  boolean areRacksFew() {
    return racks.size() < 3;
  }

  private List<String> choose(ServerState server) {
    List<ServerState> chosen = inOtherRacks(server);
    List<ServerState> near =
        repeatedMachinesLast(neighbours(server)).stream()
            .filter(it -> !it.address().host().equals(server.address().host()))
            .toList();
    int wanted = IN_ITS_RACK + IN_OTHER_RACKS - chosen.size();
    near.stream()
        .limit(areRacksFew() ? Math.max(wanted, machinesOf(near)) : wanted)
        .forEach(chosen::add);
    return repeatedMachinesLast(chosen).stream().map(it -> it.address().toString()).toList();
  }

  private static long machinesOf(List<ServerState> servers) {
    return servers.stream().map(ServerClocks::machineOf).distinct().count();
  }

  /** Two servers of one machine share a clock, and so outvote nobody. */
  private static List<ServerState> repeatedMachinesLast(List<ServerState> servers) {
    var machines = new HashSet<String>();
    var firsts = new ArrayList<ServerState>();
    var repeats = new ArrayList<ServerState>();
    for (ServerState server : servers) {
      boolean isNew = machines.add(ServerClocks.machineOf(server));
      (isNew ? firsts : repeats).add(server);
    }
    firsts.addAll(repeats);
    return firsts;
  }

  private List<ServerState> inOtherRacks(ServerState server) {
    var others = new ArrayList<>(racks.tailMap(server.rack(), false).values());
    others.addAll(racks.headMap(server.rack()).values());
    int place = Math.max(ownRack(server).indexOf(server), 0);
    var chosen = new ArrayList<ServerState>();
    for (int turn = 0; turn < IN_OTHER_RACKS; turn++) {
      for (List<ServerState> rack : others) {
        if (turn < rack.size() && chosen.size() < IN_OTHER_RACKS) {
          chosen.add(rack.get((place + turn) % rack.size()));
        }
      }
    }
    return chosen;
  }

  /** The others of its rack, from the next one on. */
  private List<ServerState> neighbours(ServerState server) {
    List<ServerState> rack = ownRack(server);
    int place = rack.indexOf(server);
    var others = new ArrayList<>(rack.subList(place + 1, rack.size()));
    others.addAll(rack.subList(0, Math.max(place, 0)));
    others.removeIf(it -> it.address().equals(server.address()));
    return others;
  }

  private List<ServerState> ownRack(ServerState server) {
    return racks.getOrDefault(server.rack(), List.of());
  }
}
