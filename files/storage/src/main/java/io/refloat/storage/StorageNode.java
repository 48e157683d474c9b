package io.refloat.storage;

/**
 * A process of shared storage that runs a build of Refloat, and so takes part in upgrades.
 *
 * @param rack empty if it is not known
 */
public record StorageNode(String name, String role, String address, String rack) {
  public static final String FILE_NODE = "file-node";

  public StorageNode(String name, String role, String address) {
    this(name, role, address, "");
  }

  public boolean isFileNode() {
    return role.equals(FILE_NODE);
  }
}
