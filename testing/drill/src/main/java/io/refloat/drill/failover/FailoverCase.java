package io.refloat.drill.failover;

import static io.refloat.drill.failover.FaultKind.CUT_FROM_CATALOG;
import static io.refloat.drill.failover.FaultKind.CUT_FROM_CLIENTS;
import static io.refloat.drill.failover.FaultKind.CUT_FROM_COORDINATORS;
import static io.refloat.drill.failover.FaultKind.CUT_FROM_FILE_NODES;
import static io.refloat.drill.failover.FaultKind.CUT_FROM_RESTARTED_FILE_NODES;
import static io.refloat.drill.failover.FaultKind.CUT_FROM_SERVERS;
import static io.refloat.drill.failover.FaultKind.FULL_DISK;
import static io.refloat.drill.failover.FaultKind.KILL;
import static io.refloat.drill.failover.FaultKind.REJECTED_BY_CATALOG;
import static io.refloat.drill.failover.FaultKind.REJECTED_BY_COORDINATORS;
import static io.refloat.drill.failover.FaultKind.REJECTED_BY_FILE_NODES;
import static io.refloat.drill.failover.FaultKind.REJECTED_BY_SERVERS;
import static io.refloat.drill.failover.FaultKind.SLOW_PROCESSOR;

import com.google.common.collect.Sets;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** One cell of the table. */
public record FailoverCase(Victim victim, FaultKind fault) {
  /** Every role against every fault that applies to it. */
  public static List<FailoverCase> all() {
    return Stream.of(Victim.values())
        .flatMap(
            victim ->
                Sets.union(faultsOf(victim), rejectionsOf(victim)).stream()
                    .map(fault -> new FailoverCase(victim, fault)))
        .toList();
  }

  /** The cases that any of {@code names} selects: a role, a fault, or {@code ROLE/FAULT}. */
  public static List<FailoverCase> named(List<String> names) {
    for (String name : names) {
      if (all().stream().noneMatch(it -> it.isCalled(name))) {
        throw new IllegalArgumentException(
            "no role, fault or case is called '%s'; the faults are %s"
                .formatted(name, Stream.of(FaultKind.values()).map(FaultKind::label).toList()));
      }
    }
    return all().stream().filter(it -> names.stream().anyMatch(it::isCalled)).toList();
  }

  /** Servers and coordinators have no disks, and clients talk to nobody else. */
  private static Set<FaultKind> faultsOf(Victim victim) {
    Set<FaultKind> ofProcesses = EnumSet.range(KILL, SLOW_PROCESSOR);
    Set<FaultKind> withDisks = EnumSet.range(KILL, FULL_DISK);
    return switch (victim) {
      case SERVER, COORDINATOR -> plus(ofProcesses, CUT_FROM_CLIENTS, CUT_FROM_FILE_NODES);
      case MOST_SERVERS -> EnumSet.of(CUT_FROM_COORDINATORS, CUT_FROM_CATALOG);
      case STANDBY -> plus(ofProcesses, CUT_FROM_FILE_NODES, CUT_FROM_FILE_NODES);
      case EVERY_STANDBY -> EnumSet.range(CUT_FROM_CLIENTS, CUT_FROM_FILE_NODES);
      case CATALOG_LEADER -> plus(withDisks, CUT_FROM_SERVERS, CUT_FROM_FILE_NODES);
      case FILE_NODE -> plus(withDisks, CUT_FROM_SERVERS, CUT_FROM_RESTARTED_FILE_NODES);
      case RACK -> plus(withDisks, CUT_FROM_CLIENTS, CUT_FROM_CLIENTS);
    };
  }

  /** Which roles reject the calls of which victim. */
  private static Set<FaultKind> rejectionsOf(Victim victim) {
    return switch (victim) {
      case SERVER -> EnumSet.range(REJECTED_BY_SERVERS, REJECTED_BY_FILE_NODES);
      case MOST_SERVERS -> EnumSet.of(REJECTED_BY_COORDINATORS, REJECTED_BY_CATALOG);
      case COORDINATOR ->
          EnumSet.of(REJECTED_BY_SERVERS, REJECTED_BY_CATALOG, REJECTED_BY_FILE_NODES);
      case EVERY_STANDBY -> EnumSet.of(REJECTED_BY_COORDINATORS);
      case CATALOG_LEADER, FILE_NODE -> EnumSet.of(REJECTED_BY_CATALOG);
      case STANDBY, RACK -> EnumSet.noneOf(FaultKind.class);
    };
  }

  private static Set<FaultKind> plus(Set<FaultKind> faults, FaultKind from, FaultKind to) {
    Set<FaultKind> all = EnumSet.range(from, to);
    all.addAll(faults);
    return all;
  }

  /**
   * Three catalog members, which is the fewest that can lose one, and a standby to spare. Where the
   * victim must hold a copy of the dead log, there are no more file nodes than copies.
   */
  ClusterShape shape() {
    return new ClusterShape(4, 4, fault == CUT_FROM_RESTARTED_FILE_NODES ? 3 : 4, 3);
  }

  /**
   * Who is killed on top of the fault. Most faults cost nothing until a recovery or a takeover
   * needs the victim, so a case would pass whatever the system did, unless it brought one about.
   */
  List<Node> alsoKilled(Topology cluster) {
    Node server = otherServers(cluster).getFirst();
    return switch (victim) {
      case SERVER, RACK -> fault.isTotal() ? List.of() : List.of(server);
      case STANDBY, EVERY_STANDBY -> List.of(server, cluster.activeCoordinator());
      case MOST_SERVERS, COORDINATOR, CATALOG_LEADER, FILE_NODE -> List.of(server);
    };
  }

  /**
   * Who is killed once the cluster has settled into the fault, which may be in a worse state than
   * it began in. Cases that have cost servers already spare the rest.
   */
  List<Node> killedLater(Topology cluster) {
    List<Node> servers = otherServers(cluster);
    return servers.equals(cluster.withRole(Role.SERVER)) ? servers.subList(1, 2) : List.of();
  }

  /**
   * Whether a server may be evicted for this fault. None is to blame for a disk, or for what ails
   * most of them.
   */
  boolean excuses(Node server, Topology cluster) {
    return alsoKilled(cluster).contains(server)
        || killedLater(cluster).contains(server)
        || (victim.in(cluster).contains(server)
            && !fault.isOfDisks()
            && victim != Victim.MOST_SERVERS);
  }

  private List<Node> otherServers(Topology cluster) {
    return cluster.except(victim.in(cluster)).stream()
        .filter(node -> node.role() == Role.SERVER)
        .toList();
  }

  private boolean isCalled(String name) {
    return name.equals(toString()) || name.equals(victim.label()) || name.equals(fault.label());
  }

  @Override
  public String toString() {
    return victim.label() + "/" + fault.label();
  }
}
