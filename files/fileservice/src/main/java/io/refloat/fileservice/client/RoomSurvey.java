package io.refloat.fileservice.client;

import static io.refloat.fileservice.client.CopyPlacement.COPIES;
import static io.refloat.fileservice.client.CopyPlacement.MIN_COPIES;

import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.RoomRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks the working file nodes how much more they can take. The catalog knows only who is full. */
record RoomSurvey(NodeDirectory nodes) {
  long measure() {
    List<CompletableFuture<Double>> rooms =
        nodes.all().stream().filter(FileNodeInfo::isWorking).map(this::ask).toList();
    if (rooms.isEmpty()) {
      return Long.MAX_VALUE;
    }
    int copies = rooms.size() > COPIES ? COPIES : Math.min(MIN_COPIES, rooms.size());
    return (long) (rooms.stream().mapToDouble(CompletableFuture::join).sum() / copies);
  }

  /** A node that does not say, as one of an older build, may have any room. */
  private CompletableFuture<Double> ask(FileNodeInfo node) {
    var request = RoomRequest.newBuilder().setNode(node.name()).build();
    return nodes
        .call(node, CopiesGrpc.getRoomMethod(), request, nodes.timeouts().call())
        .handle((reply, _) -> reply == null ? Double.POSITIVE_INFINITY : (double) reply.getBytes());
  }
}
