package io.refloat.localcluster;

import io.refloat.protocol.Address;
import java.util.Objects;

/** One node, the same through all its restarts. Others reach it at {@code host}. */
public record Node(String name, Role role, String rack, String host, int port) {
  static final String LOOPBACK = "127.0.0.1";

  public Node {
    // The layouts of older local clusters name no host.
    host = Objects.requireNonNullElse(host, LOOPBACK);
  }

  /** A node of a local cluster. */
  public Node(String name, Role role, String rack, int port) {
    this(name, role, rack, LOOPBACK, port);
  }

  public Address address() {
    return new Address(host, port);
  }

  @Override
  public String toString() {
    return name;
  }
}
