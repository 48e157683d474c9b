package io.refloat.localcluster;

/** What a local cluster starts as its shared storage. */
public enum StorageKind {
  FILE_SERVICE,
  /** One NameNode in the role of the catalog, and a DataNode for each file node. */
  HDFS;

  /** The word for {@code refloat run}, which also begins the names of such nodes. */
  String commandOf(Role role) {
    return switch (role) {
      case CATALOG -> this == HDFS ? "name-node" : role.label();
      case FILE_NODE -> this == HDFS ? "data-node" : role.label();
      case COORDINATOR, SERVER, GATEWAY -> role.label();
    };
  }

  /** The inverse of {@link #toString}. */
  public static StorageKind parse(String word) {
    for (StorageKind kind : values()) {
      if (kind.toString().equals(word)) {
        return kind;
      }
    }
    throw new IllegalArgumentException("give file-service or hdfs, not '" + word + "'");
  }

  /** As it is written on a command line. */
  @Override
  public String toString() {
    return this == HDFS ? "hdfs" : "file-service";
  }
}
