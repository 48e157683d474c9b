package io.refloat.drill.bench.crowd;

import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.Frames;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CreateReply;
import io.refloat.protocol.files.CreateRequest;
import io.refloat.protocol.files.DeleteCopiesReply;
import io.refloat.protocol.files.DeleteCopiesRequest;
import io.refloat.protocol.files.FetchReply;
import io.refloat.protocol.files.FetchRequest;
import io.refloat.protocol.files.InventoryReply;
import io.refloat.protocol.files.NodeHeartbeat;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.RevokeReply;
import io.refloat.protocol.files.RevokeReply.Standing;
import io.refloat.protocol.files.RevokeRequest;
import io.refloat.storage.StorageException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A file node that remembers only how long its copies are. To the catalog it is like any other,
 * with connections and heartbeats of its own. Thread-safe.
 */
final class HollowNode implements AutoCloseable {
  private static final Duration BEAT_EVERY = Duration.ofMillis(250);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Environment environment = Environment.system();
  private final GrpcNetwork network = new GrpcNetwork();
  private final Thread heartbeats;
  private volatile NodeInfo self;
  private volatile boolean silent;

  // Guarded by this.
  private final Map<SegmentId, FrameRange> copies = new HashMap<>();
  private final Set<SegmentId> witnessed = new HashSet<>();
  private final Set<SegmentId> open = new HashSet<>();

  HollowNode(String name, String rack, Address address, List<Address> members) {
    self =
        NodeInfo.newBuilder()
            .setName(name)
            .setRack(rack)
            .setAddress(address.toString())
            .setBoot(ThreadLocalRandom.current().nextLong())
            .setWritable(true)
            .build();
    var catalog = new CatalogClient(network, environment, members);
    heartbeats = environment.start("heartbeats of " + name, () -> beatUntilClosed(catalog));
  }

  boolean isSilent() {
    return silent;
  }

  void losePower() {
    silent = true;
  }

  synchronized void restart() {
    witnessed.clear();
    open.clear();
    self = self.toBuilder().setBoot(ThreadLocalRandom.current().nextLong()).build();
    silent = false;
  }

  synchronized CreateReply create(CreateRequest request) {
    SegmentId segment = SegmentId.of(request.getSegment());
    copies.put(segment, FrameRange.EMPTY);
    witnessed.add(segment);
    open.add(segment);
    return CreateReply.newBuilder().setToken(self.getBoot()).build();
  }

  /** Returns the copy's new length. */
  synchronized long append(SegmentId segment, ByteBuffer frames) {
    if (!open.contains(segment)) {
      throw Status.FAILED_PRECONDITION.asRuntimeException();
    }
    FrameRange added = Frames.validPrefix(segment, Frames.ANY_NUMBER, frames).range();
    return copies.merge(segment, added, FrameRange::plus).length();
  }

  synchronized RevokeReply revoke(RevokeRequest request) {
    SegmentId segment = SegmentId.of(request.getSegment());
    open.remove(segment);
    FrameRange frames = copies.get(segment);
    if (frames == null) {
      return RevokeReply.newBuilder().setStanding(Standing.MISSING).build();
    }
    return RevokeReply.newBuilder()
        .setStanding(witnessed.contains(segment) ? Standing.WITNESS : Standing.FOUND)
        .setExtent(frames.toProto())
        .build();
  }

  synchronized FetchReply fetch(FetchRequest request) {
    SegmentId segment = SegmentId.of(request.getSegment());
    open.remove(segment);
    if (copies.getOrDefault(segment, FrameRange.EMPTY).length() < request.getLength()) {
      witnessed.remove(segment);
      copies.put(segment, new FrameRange(request.getLength(), 0, 0));
    }
    return FetchReply.getDefaultInstance();
  }

  synchronized InventoryReply inventory() {
    var reply = InventoryReply.newBuilder().setStamp(self.getBoot());
    copies.forEach(
        (id, frames) ->
            reply.addCopiesBuilder().setSegment(id.toProto()).setLength(frames.length()));
    return reply.build();
  }

  synchronized DeleteCopiesReply delete(DeleteCopiesRequest request) {
    List<SegmentId> segments = request.getSegmentsList().stream().map(SegmentId::of).toList();
    segments.forEach(copies::remove);
    segments.forEach(witnessed::remove);
    segments.forEach(open::remove);
    return DeleteCopiesReply.getDefaultInstance();
  }

  @Override
  public void close() {
    heartbeats.interrupt();
    network.close();
  }

  private void beatUntilClosed(CatalogClient catalog) {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        if (!silent) {
          beat(catalog);
        }
        environment.sleep(BEAT_EVERY);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void beat(CatalogClient catalog) {
    try {
      var heartbeat = NodeHeartbeat.newBuilder().setNode(self).setCatalog(catalog.id(PATIENCE));
      catalog.call(CatalogGrpc.getHeartbeatMethod(), heartbeat.build(), PATIENCE);
    } catch (StorageException _) {
      // As a real node does, it sends the next one.
    }
  }
}
