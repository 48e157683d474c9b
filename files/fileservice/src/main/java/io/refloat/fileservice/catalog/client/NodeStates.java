package io.refloat.fileservice.catalog.client;

import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.Retirement;

/** The word that an operator sees for the state of a file node. */
public final class NodeStates {
  /** A kind of "dead", in which the process was last heard to be running. */
  public static final String DEAD_DISK = "dead-disk";

  private NodeStates() {}

  /** One that dies while it retires is "dead", since it may hold copies that are needed. */
  public static String of(NodeInfo node) {
    if (node.getRetirement() == Retirement.RETIRED) {
      return "retired";
    }
    if (!node.getAlive()) {
      return node.getDiskDead() ? DEAD_DISK : "dead";
    }
    return node.getRetirement() == Retirement.RETIRING ? "retiring" : "live";
  }
}
