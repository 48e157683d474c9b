package io.refloat.protocol;

import io.netty.util.internal.PlatformDependent;

/**
 * How the memory outside the heap is shared out. The network's buffers lie there, and its limit,
 * {@code -XX:MaxDirectMemorySize}, does not grow with the heap. What clients can make a port hold
 * leaves a fifth of it for what the node itself sends, such as three copies of each append.
 */
public final class BufferShares {
  private static final long LIMIT = PlatformDependent.maxDirectMemory();

  /** Requests that are not yet whole, from clients. Nodes have twice as much of their own. */
  public static final long ARRIVING = LIMIT / 6;

  /** What callers have sent on streams that are not being read. */
  static final long UNREAD = LIMIT / 6;

  /**
   * All the buffers that callers' bytes lie in, whatever has become of their calls. The two shares
   * above lie within it, and end single calls before this closes a connection.
   */
  static final long INBOUND = LIMIT / 2;

  /** Replies that other nodes have not taken. */
  public static final long UNSENT = LIMIT / 3;

  /** Less for clients, or with {@link #INBOUND} they would leave a server's log too little. */
  static final long UNSENT_TO_CLIENTS = LIMIT / 4;

  private BufferShares() {}
}
