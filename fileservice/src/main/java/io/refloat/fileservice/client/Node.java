package io.refloat.fileservice.client;

import io.refloat.protocol.Address;
import io.refloat.protocol.files.NodeInfo;

/** A file node, as the catalog last described it. {@code boot} changes when it restarts. */
record Node(
    String name,
    String rack,
    Address address,
    long boot,
    boolean alive,
    boolean writable,
    boolean tight) {
  static Node of(NodeInfo info) {
    return new Node(
        info.getName(),
        info.getRack(),
        Address.parse(info.getAddress()),
        info.getBoot(),
        info.getAlive(),
        info.getWritable(),
        info.getTight());
  }

  boolean takesCopies() {
    return alive && writable;
  }
}
