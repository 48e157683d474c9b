package io.refloat.protocol;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A reply whose handler wants to know when it has left this process. Until then it takes memory,
 * and a caller that does not read can keep it here for ever.
 */
public final class TrackedReply<R> extends CompletableFuture<R> {
  private final CompletableFuture<Boolean> sent = new CompletableFuture<>();

  private volatile boolean isHandedOver;

  /** Set before it completes. */
  private @Nullable ByteString encoded;

  /** Whether its handler counts its memory until it has been sent. */
  static boolean isCounted(CompletableFuture<?> reply) {
    return reply instanceof TrackedReply<?> tracked && !tracked.isHandedOver;
  }

  /** Completes it, and leaves it to the network to bound what callers do not read. */
  public void handOver(R reply) {
    isHandedOver = true;
    complete(reply);
  }

  /** The same for a reply that several calls share, and so is encoded once. */
  public void handOver(R reply, ByteString encoded) {
    this.encoded = encoded;
    handOver(reply);
  }

  /** Of {@code reply}, which {@code answered} has completed with. */
  static ByteString encode(CompletableFuture<?> answered, Object reply) {
    ByteString known = answered instanceof TrackedReply<?> tracked ? tracked.encoded : null;
    return known != null ? known : CallStreams.encode(reply);
  }

  /** For a {@link Network}: what to complete once {@code reply} has gone, or cannot. */
  public static CompletableFuture<Boolean> sentOf(CompletableFuture<?> reply) {
    return reply instanceof TrackedReply<?> tracked ? tracked.sent : new CompletableFuture<>();
  }

  /**
   * True once the network holds it no longer, or false if it was abandoned first. If this comes
   * before the reply, the caller has gone.
   */
  public CompletableFuture<Boolean> sent() {
    return sent;
  }

  /** Has the network drop it, if it has not gone, and with it whatever shares its stream. */
  public void abandon() {
    sent.complete(false);
  }
}
