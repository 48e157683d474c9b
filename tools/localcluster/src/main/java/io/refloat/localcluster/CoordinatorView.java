package io.refloat.localcluster;

import io.refloat.protocol.Address;
import io.refloat.protocol.ClusterBinding;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.GetStatusRequest;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.security.ProcessCredentials;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the coordinators say at one moment. Unlike a client it asks once, and never retries.
 *
 * @param answers from those that answered
 * @param status from the active one, if there is one
 */
public record CoordinatorView(
    Map<Address, LocateReply> answers,
    Optional<ClusterStatus> status,
    Optional<String> wrongCluster) {
  /**
   * Also asks the coordinators that the given ones name.
   *
   * @throws IllegalStateException if the given ones are of different clusters
   */
  public static CoordinatorView askAll(Network network, List<Address> given, Duration timeout) {
    CoordinatorView first = ask(network, given, timeout);
    first.requireOneCluster();
    Set<String> answering =
        first.answers.values().stream().map(LocateReply::getName).collect(Collectors.toSet());
    List<Address> named =
        first.answers.values().stream()
            .flatMap(it -> it.getKnownCoordinatorsList().stream())
            .map(Address::parse)
            .filter(it -> !given.contains(it))
            .distinct()
            .toList();
    CoordinatorView rest = ask(network, named, timeout);
    var answers = new LinkedHashMap<>(first.answers);
    rest.answers.forEach(
        (address, answer) -> {
          if (!answering.contains(answer.getName())) { // or it was given by another of its names
            answers.put(address, answer);
          }
        });
    return new CoordinatorView(answers, first.status.or(rest::status), first.wrongCluster);
  }

  private void requireOneCluster() {
    var clusters = new LinkedHashMap<Address, Long>();
    answers.forEach((address, answer) -> clusters.put(address, answer.getClusterId()));
    clusters.values().removeIf(id -> id == ClusterBinding.UNKNOWN);
    if (Set.copyOf(clusters.values()).size() > 1) {
      throw new IllegalStateException(
          "the coordinators are of different clusters, %s; put ID@ before the list to choose one"
              .formatted(clusters));
    }
  }

  public static CoordinatorView ask(Network network, List<Address> coordinators, Duration timeout) {
    var locate = LocateRequest.getDefaultInstance();
    var report = GetStatusRequest.getDefaultInstance();
    var locating =
        new RollCall<>(network, coordinators, AdminGrpc.getLocateMethod(), locate, timeout);
    var reporting =
        new RollCall<>(network, coordinators, AdminGrpc.getGetStatusMethod(), report, timeout);
    return new CoordinatorView(
        locating.answers(),
        reporting.answers().values().stream()
            .max(Comparator.comparingLong(ClusterStatus::getGeneration)),
        locating.wrongCluster());
  }

  /** The active coordinator. Of two that claim to be, the later has deposed the earlier. */
  public Optional<Address> active() {
    return answers.entrySet().stream()
        .filter(answer -> answer.getValue().getActive())
        .max(Comparator.comparingLong(answer -> answer.getValue().getGeneration()))
        .map(Map.Entry::getKey);
  }

  /** Where to point a browser: at the active coordinator, or else at any that answers. */
  public Optional<String> console() {
    return active().or(() -> answers.keySet().stream().findFirst()).flatMap(CoordinatorView::urlOf);
  }

  /** For a person to read. Every coordinator serves the same console. */
  public static String consoles(List<Address> coordinators) {
    return String.join(" or ", coordinators.stream().flatMap(it -> urlOf(it).stream()).toList());
  }

  /** A node's HTTP port, taking it to use TLS if this process does. */
  public static Optional<String> urlOf(Address node) {
    String scheme = ProcessCredentials.folder().isPresent() ? "https://" : "http://";
    return node.http().map(it -> scheme + it);
  }

  /** The servers that the active coordinator knows of. */
  public List<ServerStatus> servers() {
    return status.map(ClusterStatus::getServersList).orElse(List.of());
  }

  public boolean countsAsLive(Node server) {
    return servers().stream()
        .filter(known -> known.getState() == ServerStatus.State.LIVE)
        .anyMatch(known -> known.getName().equals(server.name()));
  }
}
