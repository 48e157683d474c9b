package io.refloat.fileservice.repair;

import io.refloat.environment.RetryPatience;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.RepairPolicy;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.DeleteCopiesReply;
import io.refloat.protocol.files.DeleteCopiesRequest;
import io.refloat.protocol.files.FetchReply;
import io.refloat.protocol.files.FetchRequest;
import io.refloat.protocol.files.FollowReply;
import io.refloat.protocol.files.FollowRequest;
import io.refloat.protocol.files.InventoryReply;
import io.refloat.protocol.files.InventoryRequest;
import io.refloat.protocol.files.RevokeReply;
import io.refloat.protocol.files.RevokeRequest;
import io.refloat.protocol.files.UnheardCopy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Repair's calls to file nodes. */
record NodeCalls(Network network, Duration timeout) {

  /** Four fetches may share a node's rate. */
  private static final long SLOWEST_FETCH_BYTES_PER_SECOND =
      RepairPolicy.LEAST_BYTES_PER_SECOND / 4;

  /** Each copy of a segment gets a turn before the tries become longer. */
  private static final int QUICK_TRIES = RepairPlanner.COPIES;

  CompletableFuture<FetchReply> fetch(RepairTask remedy, int earlierFailures) {
    var request =
        FetchRequest.newBuilder()
            .setNode(remedy.target().name())
            .setSegment(remedy.segment().id().toProto())
            .setGentle(remedy.urgency().isGentle())
            .setPatient(earlierFailures >= QUICK_TRIES)
            .setLength(remedy.segment().frames().length());
    for (NodeRecord source : remedy.sources()) {
      request.addSourcesBuilder().setNode(source.name()).setAddress(source.address().toString());
    }
    Duration limit =
        new RetryPatience(timeout, timeout.multipliedBy(16))
            .after(earlierFailures / QUICK_TRIES)
            .plus(throttledTime(remedy));
    return network.call(
        remedy.target().address(), CopiesGrpc.getFetchMethod(), request.build(), limit);
  }

  /** Whether a remedy took far longer than its bytes explain. */
  boolean isSlow(RepairTask remedy, Duration took) {
    return took.compareTo(timeout.dividedBy(3).plus(throttledTime(remedy))) > 0;
  }

  private static Duration throttledTime(RepairTask remedy) {
    long charged =
        remedy.segment().frames().length()
            * (remedy.urgency().isGentle() ? RepairPolicy.GENTLE_SLOWDOWN : 1);
    return Duration.ofSeconds(charged / SLOWEST_FETCH_BYTES_PER_SECOND);
  }

  /** Completes if that very node is there. */
  CompletableFuture<FollowReply> ping(NodeRecord node) {
    var nothing = FollowRequest.newBuilder().setNode(node.name()).build();
    return network.call(node.address(), CopiesGrpc.getFollowMethod(), nothing, timeout);
  }

  CompletableFuture<RevokeReply> revoke(NodeRecord node, UnheardCopy copy) {
    var request =
        RevokeRequest.newBuilder()
            .setNode(node.name())
            .setSegment(copy.getSegment())
            .setToken(copy.getCopy().getToken());
    return network.call(node.address(), CopiesGrpc.getRevokeMethod(), request.build(), timeout);
  }

  CompletableFuture<InventoryReply> inventory(NodeRecord node, int page, List<Long> digests) {
    var request =
        InventoryRequest.newBuilder()
            .setNode(node.name())
            .setPage(page)
            .addAllDigests(digests)
            .build();
    return network.call(node.address(), CopiesGrpc.getInventoryMethod(), request, timeout);
  }

  /** Deletes copies of segments that are gone for good. */
  CompletableFuture<DeleteCopiesReply> delete(NodeRecord node, List<SegmentId> segments) {
    return deleteSurplus(node, segments, 0);
  }

  /** Deletes copies of live segments, unless the node has fetched anything since {@code stamp}. */
  CompletableFuture<DeleteCopiesReply> deleteSurplus(
      NodeRecord node, List<SegmentId> segments, long stamp) {
    var request = DeleteCopiesRequest.newBuilder().setNode(node.name()).setIfStamp(stamp);
    segments.forEach(segment -> request.addSegments(segment.toProto()));
    return network.call(node.address(), CopiesGrpc.getDeleteMethod(), request.build(), timeout);
  }
}
