package io.refloat.localcluster;

import io.refloat.protocol.Address;

/** One node of a local cluster, the same through all its restarts. */
public record Node(String name, Role role, String rack, int port) {
  public Address address() {
    return new Address("127.0.0.1", port);
  }

  @Override
  public String toString() {
    return name;
  }
}
