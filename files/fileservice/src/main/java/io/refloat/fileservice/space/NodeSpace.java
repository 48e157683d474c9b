package io.refloat.fileservice.space;

import io.refloat.protocol.files.NodeInfo;
import io.refloat.storage.StorageSpace;
import io.refloat.storage.StorageSpace.Level;

/** How one file node's room travels, as a part of its {@link NodeInfo}. */
public final class NodeSpace {
  private NodeSpace() {}

  public static StorageSpace decode(NodeInfo node) {
    Level ifFull = node.getExhausted() ? Level.EXHAUSTED : Level.FULL;
    return new StorageSpace(
        node.getFull() ? ifFull : Level.AVAILABLE,
        node.getUnflushedBytes() > 0 ? node.getUnflushedBytes() : Long.MAX_VALUE,
        "");
  }

  /** Just the fields that tell of room, to be merged into the rest. */
  public static NodeInfo encode(StorageSpace space) {
    return NodeInfo.newBuilder()
        .setFull(space.isFull())
        .setExhausted(space.level() == Level.EXHAUSTED)
        .setUnflushedBytes(space.unflushedBytes() == Long.MAX_VALUE ? 0 : space.unflushedBytes())
        .build();
  }
}
