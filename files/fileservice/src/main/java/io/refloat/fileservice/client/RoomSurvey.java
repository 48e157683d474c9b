package io.refloat.fileservice.client;

import static io.refloat.fileservice.client.CopyPlacement.COPIES;
import static io.refloat.fileservice.client.CopyPlacement.MIN_COPIES;

import com.google.common.primitives.Longs;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.RoomReply;
import io.refloat.protocol.files.RoomRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;

/** Asks the working file nodes how much more they can take. The catalog knows only who is full. */
record RoomSurvey(NodeDirectory nodes) {
  /** A node that does not say may have any room. */
  long measure() {
    return measure(RoomReply::getBytes, Double.POSITIVE_INFINITY);
  }

  /** Nothing is staked on the reserve of a node that does not say. */
  long measureWithReserve() {
    return measure(RoomReply::getWithReserve, 0);
  }

  private long measure(ToDoubleFunction<RoomReply> roomIn, double ifSilent) {
    List<FileNodeInfo> working = nodes.all().stream().filter(FileNodeInfo::isWorking).toList();
    List<CompletableFuture<Double>> answers =
        working.stream().map(it -> ask(it, roomIn, ifSilent)).toList();
    List<Double> rooms = answers.stream().map(CompletableFuture::join).toList();
    var racks = new HashMap<String, Double>();
    var zones = new HashMap<String, Double>();
    for (int i = 0; i < working.size(); i++) {
      String rack = working.get(i).rack();
      racks.merge(rack, rooms.get(i), Double::sum);
      zones.merge(nodes.topology().zoneOf(rack), rooms.get(i), Double::sum);
    }
    zones.remove(""); // nodes without a zone may stand in the roomiest
    return working.size() <= COPIES // each takes one copy, whatever its rack
        ? roomOf(rooms)
        : Longs.min(roomOf(rooms), mostAcross(racks.values()), mostAcross(zones.values()));
  }

  /**
   * What surely fits in racks or zones with so much room each. Those other than the roomiest may be
   * sent two copies of each file, even if only one of them has room.
   */
  static long mostAcross(Collection<Double> rooms) {
    if (rooms.size() < MIN_COPIES) {
      return Long.MAX_VALUE;
    }
    double rest = rooms.stream().mapToDouble(it -> it).sorted().limit(rooms.size() - 1L).sum();
    return (long) (rest / (COPIES - 1));
  }

  /** How many bytes of files fit on nodes with so much room each. */
  static long roomOf(List<Double> rooms) {
    if (rooms.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (rooms.size() > COPIES) {
      // The roomiest few take one copy each at most, and the rest must take the other copies.
      double least = Double.POSITIVE_INFINITY;
      for (int few = 0; few < COPIES; few++) {
        double rest = rooms.stream().mapToDouble(it -> it).sorted().limit(rooms.size() - few).sum();
        least = Math.min(least, rest / (COPIES - few));
      }
      return (long) least;
    }
    // Each takes a copy of everything, until too few are left.
    return rooms.stream().sorted().toList().get(Math.max(rooms.size() - MIN_COPIES, 0)).longValue();
  }

  private CompletableFuture<Double> ask(
      FileNodeInfo node, ToDoubleFunction<RoomReply> roomIn, double ifSilent) {
    var request = RoomRequest.newBuilder().setNode(node.name()).build();
    return nodes
        .call(node, CopiesGrpc.getRoomMethod(), request, nodes.timeouts().call())
        .handle((reply, _) -> reply == null ? ifSilent : roomIn.applyAsDouble(reply));
  }
}
