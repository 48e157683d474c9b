package io.refloat.fileservice.repair;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.grpc.MethodDescriptor;
import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.state.RepairPolicy;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.FetchRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** File nodes that take in copies one after another at a fixed rate, and answer no other call. */
final class ModelFetches implements Network {
  /** Between the least and the greatest that a real node is allowed at first. */
  static final long BYTES_PER_SECOND = 32 << 20;

  private final Environment time;
  private final Map<String, Long> freeAtNanos = new HashMap<>();
  private final SetMultimap<SegmentId, String> unread = HashMultimap.create();
  private long lastEndNanos;
  private long bytes;

  ModelFetches(Environment time) {
    this.time = time;
    this.lastEndNanos = time.nanos();
  }

  /** When the last fetch that has been asked for ends. */
  long lastEndNanos() {
    return lastEndNanos;
  }

  /** Since this was last asked. */
  long takeBytes() {
    long taken = bytes;
    bytes = 0;
    return taken;
  }

  /** A copy has been listed with no fetch, so it counts for nothing until one has ended. */
  void noteUnread(SegmentId segment, String node) {
    unread.put(segment, node);
  }

  boolean isUnread(SegmentId segment, String node) {
    return unread.containsEntry(segment, node);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    var reply = new CompletableFuture<R>();
    if (request instanceof FetchRequest fetch) {
      double charged =
          (double) fetch.getLength() * (fetch.getGentle() ? RepairPolicy.GENTLE_SLOWDOWN : 1);
      long start = Math.max(freeAtNanos.getOrDefault(fetch.getNode(), time.nanos()), time.nanos());
      long end = start + (long) (charged * 1e9 / BYTES_PER_SECOND);
      freeAtNanos.put(fetch.getNode(), end);
      lastEndNanos = Math.max(lastEndNanos, end);
      bytes += fetch.getLength();
      time.after(Duration.ofNanos(end - time.nanos()), () -> reply.complete(null));
      reply.thenRun(() -> unread.remove(SegmentId.of(fetch.getSegment()), fetch.getNode()));
    }
    return reply;
  }

  @Override
  public Listener listen(Address address, Routes routes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
