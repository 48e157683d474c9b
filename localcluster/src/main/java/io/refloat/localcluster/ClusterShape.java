package io.refloat.localcluster;

/** How many racks and nodes a cluster has. With no coordinators it is shared storage alone. */
public record ClusterShape(int racks, int servers, int fileNodes, int coordinators) {
  private static final int MOST_OF_A_KIND = 2_000;

  public ClusterShape {
    check("racks", racks, 1);
    check("servers", servers, 0);
    check("file nodes", fileNodes, 3);
    check("coordinators", coordinators, servers == 0 ? 0 : 1);
  }

  /** The file service and nothing else. */
  public static ClusterShape storageOnly(int racks, int fileNodes) {
    return new ClusterShape(racks, 0, fileNodes, 0);
  }

  /** How many nodes have {@code role}. */
  public int count(Role role) {
    return switch (role) {
      // Of three members, one lost and one restarted means waiting: see docs/design.md.
      case CATALOG -> racks >= 5 ? 5 : 3;
      case FILE_NODE -> fileNodes;
      case COORDINATOR -> coordinators;
      case SERVER -> servers;
    };
  }

  @Override
  public String toString() {
    return "%d racks, %d servers, %d file nodes and %d coordinators"
        .formatted(racks, servers, fileNodes, coordinators);
  }

  private static void check(String what, int count, int least) {
    if (count < least || count > MOST_OF_A_KIND) {
      throw new IllegalArgumentException(
          "a local cluster has from %d to %d %s, not %d"
              .formatted(least, MOST_OF_A_KIND, what, count));
    }
  }
}
