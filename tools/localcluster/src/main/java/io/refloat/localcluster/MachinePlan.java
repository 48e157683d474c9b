package io.refloat.localcluster;

import io.refloat.protocol.Address;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one machine of a cluster runs. Its nodes' names and ports follow from this alone, so that
 * machines can be set up without hearing from each other.
 *
 * @param host the name by which others reach this machine
 * @param listen the address of this machine that its nodes listen on
 * @param hdfs the store's folder, or null for the file service
 */
public record MachinePlan(
    String host,
    String listen,
    String rack,
    List<Address> catalog,
    List<Address> coordinators,
    Map<Role, Crew> crews,
    @Nullable URI hdfs) {
  private static final int CATALOG_PORT = 7100;
  private static final int COORDINATOR_PORT = 7300;
  private static final int FIRST_FILE_NODE_PORT = 7201;
  private static final int FIRST_SERVER_PORT = 7401;
  private static final int FIRST_GATEWAY_PORT = 7500;
  private static final int MOST_OF_A_KIND = 99;

  /**
   * The nodes of one role.
   *
   * @param heapMib null for a share of the machine's memory
   * @param arguments further words for {@code refloat run ROLE}
   */
  public record Crew(
      int count, @Nullable Long heapMib, List<String> jvmOptions, List<String> arguments) {
    private static final Crew NONE = of(0);

    public Crew {
      require(
          count >= 0 && count <= MOST_OF_A_KIND,
          "a machine has from 0 to %d nodes of a kind, not %d".formatted(MOST_OF_A_KIND, count));
      jvmOptions = List.copyOf(jvmOptions);
      arguments = List.copyOf(arguments);
    }

    /** With the shipped settings. */
    public static Crew of(int count) {
      return new Crew(count, null, List.of(), List.of());
    }
  }

  public MachinePlan {
    catalog = List.copyOf(catalog);
    coordinators = List.copyOf(coordinators);
    crews = new TreeMap<>(crews);
    require(crews.values().stream().anyMatch(it -> it.count() > 0), "a machine needs some node");
    require(
        crewOf(crews, Role.SERVER).count() + crewOf(crews, Role.GATEWAY).count() == 0
            || !coordinators.isEmpty(),
        "gateways and servers need the addresses of the coordinators");
    require(
        hdfs == null || (catalog.isEmpty() && crewOf(crews, Role.FILE_NODE).count() == 0),
        "a cluster on HDFS has no catalog and no file nodes");
    requireListed(crews, Role.CATALOG, new Address(host, CATALOG_PORT), catalog);
    if (!coordinators.isEmpty()) {
      requireListed(crews, Role.COORDINATOR, new Address(host, COORDINATOR_PORT), coordinators);
    }
  }

  /** On the file service. */
  public MachinePlan(
      String host,
      String listen,
      String rack,
      List<Address> catalog,
      List<Address> coordinators,
      Map<Role, Crew> crews) {
    this(host, listen, rack, catalog, coordinators, crews, null);
  }

  public Crew crew(Role role) {
    return crewOf(crews, role);
  }

  public List<Node> nodes() {
    String prefix = host.replaceAll("[^\\w.-]", "_");
    var nodes = new ArrayList<Node>();
    for (Role role : Role.values()) {
      for (int i = 0; i < crew(role).count(); i++) {
        String name = prefix + "-" + role.label() + "-" + (i + 1);
        nodes.add(new Node(name, role, rack, host, firstPort(role) + i));
      }
    }
    return nodes;
  }

  private static int firstPort(Role role) {
    return switch (role) {
      case CATALOG -> CATALOG_PORT;
      case FILE_NODE -> FIRST_FILE_NODE_PORT;
      case COORDINATOR -> COORDINATOR_PORT;
      case SERVER -> FIRST_SERVER_PORT;
      case GATEWAY -> FIRST_GATEWAY_PORT;
    };
  }

  private static Crew crewOf(Map<Role, Crew> crews, Role role) {
    return Objects.requireNonNullElse(crews.get(role), Crew.NONE);
  }

  /** Under any other spelling it would run, and nobody would ever call it. */
  private static void requireListed(
      Map<Role, Crew> crews, Role role, Address own, List<Address> listed) {
    int count = crewOf(crews, role).count();
    require(count <= 1, "a machine has at most one " + role.label());
    require(
        count == 0 || listed.contains(own),
        "this machine's %s is at %s, which is not among %s".formatted(role.label(), own, listed));
  }

  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }
}
