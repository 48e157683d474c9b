package io.refloat.coordinator.detection;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.environment.SilentNodes;
import io.refloat.protocol.Address;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.NodePlace;
import io.refloat.protocol.inspection.CoordinatorStatus;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which nodes there are, and in which racks. The active coordinator knows the servers and its
 * standbys, and tells those. Safe to use from any thread.
 */
public final class ClusterTopology {
  private final SharedStorage storage;
  private final Supplier<List<CoordinatorStatus>> heard;
  private volatile List<WatchedNode> servers = List.of();
  private volatile List<NodePlace> serverPlaces = List.of();
  private volatile Set<IncarnationId> shunned = Set.of();
  private volatile Set<IncarnationId> laggards = Set.of();
  private volatile long settledGeneration;
  private volatile Supplier<List<WatchedNode>> coordinators = List::of;

  /** It is given the coordinators that this process has {@code heard} from. */
  public ClusterTopology(SharedStorage storage, Supplier<List<CoordinatorStatus>> heard) {
    this.storage = storage;
    this.heard = heard;
  }

  /** For the active coordinator, when servers have joined or died. */
  public void follow(ClusterState state) {
    coordinators = this::answeringCoordinators;
    setServers(
        state.servers().latest().stream()
            .filter(it -> !it.isDead())
            .map(
                it ->
                    placeOf(it.address(), it.rack())
                        .setIncarnation(it.incarnation().value())
                        .build())
            .toList());
  }

  /** For a standby, with what {@link #describeIn} wrote. */
  public void follow(LocateReply fromActive) {
    List<WatchedNode> listed = decode(fromActive.getCoordinatorsList());
    coordinators = () -> listed;
    setServers(fromActive.getServersList());
    shunned = serversThat(NodePlace::getShunned);
    laggards = serversThat(NodePlace::getLags);
    settledGeneration = fromActive.getSettledGeneration();
  }

  private Set<IncarnationId> serversThat(Predicate<NodePlace> condition) {
    return serverPlaces.stream()
        .filter(condition)
        .map(it -> new IncarnationId(it.getIncarnation()))
        .collect(Collectors.toSet());
  }

  /** Says whether this term knows that the log has lost no record that is still to be mended. */
  public void setSettled(long generation, boolean isSettled) {
    settledGeneration = isSettled ? generation : 0;
  }

  /** Whether that generation's coordinator has last said so. */
  public boolean isSettled(long generation) {
    return generation > 0 && settledGeneration == generation;
  }

  void setLaggards(Set<IncarnationId> servers) {
    laggards = servers;
  }

  /** The {@link Laggards} of the active coordinator, or of the last one. */
  public Set<IncarnationId> laggards() {
    return laggards;
  }

  public List<Address> withoutShunned(List<Address> some) {
    Set<String> barred =
        serverPlaces.stream()
            .filter(NodePlace::getShunned)
            .map(NodePlace::getAddress)
            .collect(Collectors.toSet());
    return some.stream().filter(it -> !barred.contains(it.toString())).toList();
  }

  void setShunned(Set<IncarnationId> servers) {
    shunned = servers;
  }

  /** The servers that the active coordinator keeps from being heirs, or the last one did. */
  public Set<IncarnationId> shunned() {
    return shunned;
  }

  private void setServers(List<NodePlace> places) {
    serverPlaces = places;
    servers = decode(places);
  }

  public LocateReply describeIn(LocateReply.Builder toStandby) {
    for (NodePlace server : serverPlaces) {
      var id = new IncarnationId(server.getIncarnation());
      toStandby.addServers(
          server.toBuilder().setShunned(shunned.contains(id)).setLags(laggards.contains(id)));
    }
    return toStandby
        .setSettledGeneration(settledGeneration)
        .addAllCoordinators(encode(coordinators()))
        .build();
  }

  public List<WatchedNode> coordinators() {
    return coordinators.get();
  }

  /** Their addresses, with that of the active one as the log names it, unless that is empty. */
  public List<String> coordinatorsBeside(String active) {
    return Stream.concat(
            Stream.of(active), coordinators().stream().map(it -> it.address().toString()))
        .filter(it -> !it.isEmpty())
        .distinct()
        .toList();
  }

  List<WatchedNode> servers() {
    return servers;
  }

  /** The servers that are not suspected, by rack. All coordinators have the same order. */
  public SortedMap<String, List<Address>> racksWithout(SilentNodes silent) {
    var racks = new TreeMap<String, List<Address>>();
    for (WatchedNode server : servers) {
      if (!silent.suspected().contains(server.address().toString())) {
        racks.computeIfAbsent(server.rack(), _ -> new ArrayList<>()).add(server.address());
      }
    }
    return racks;
  }

  /** The same for one rack. */
  public List<Address> serversIn(String rack, SilentNodes silent) {
    return servers.stream()
        .filter(it -> it.rack().equals(rack))
        .map(WatchedNode::address)
        .filter(it -> !silent.suspected().contains(it.toString()))
        .toList();
  }

  /** The write-ahead logs of the servers at those addresses. */
  List<StoragePath> logsAt(Set<String> addresses) {
    return serverPlaces.stream()
        .filter(it -> it.getIncarnation() != 0 && addresses.contains(it.getAddress()))
        .map(it -> new StoragePath(StorageLayout.serverLog(it.getIncarnation())))
        .toList();
  }

  public List<WatchedNode> all() {
    Stream<WatchedNode> ofStorage =
        storage.knownNodes().stream()
            .map(it -> new WatchedNode(Address.parse(it.address()), it.rack(), it.isFileNode()));
    List<WatchedNode> placed =
        Stream.of(servers.stream(), ofStorage, coordinators().stream()).flatMap(it -> it).toList();
    return Stream.concat(
            placed.stream(), storage.addresses().stream().flatMap(it -> place(it, placed)))
        .distinct()
        .toList();
  }

  /** A catalog member's rack is that of the other nodes on its host, if they agree. */
  private static Stream<WatchedNode> place(String member, List<WatchedNode> others) {
    String host = member.substring(0, Math.max(member.lastIndexOf(':'), 0));
    List<String> racks =
        others.stream()
            .filter(it -> it.address().host().equals(host))
            .map(WatchedNode::rack)
            .distinct()
            .toList();
    return racks.size() == 1 && others.stream().anyMatch(WatchedNode::isFileNode)
        ? Stream.of(new WatchedNode(Address.parse(member), racks.getFirst(), false))
        : Stream.of();
  }

  private List<WatchedNode> answeringCoordinators() {
    return heard.get().stream()
        .filter(CoordinatorStatus::getAnswering)
        .map(CoordinatorStatus::getIdentity)
        .map(it -> new WatchedNode(Address.parse(it.getAddress()), it.getRack(), false))
        .toList();
  }

  private static List<NodePlace> encode(List<WatchedNode> nodes) {
    return nodes.stream().map(it -> placeOf(it.address(), it.rack()).build()).toList();
  }

  private static NodePlace.Builder placeOf(Address address, String rack) {
    return NodePlace.newBuilder().setAddress(address.toString()).setRack(rack);
  }

  private static List<WatchedNode> decode(List<NodePlace> places) {
    return places.stream()
        .map(it -> new WatchedNode(Address.parse(it.getAddress()), it.getRack(), false))
        .toList();
  }
}
