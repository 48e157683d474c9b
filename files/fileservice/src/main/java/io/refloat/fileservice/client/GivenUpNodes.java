package io.refloat.fileservice.client;

import com.google.common.collect.Lists;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.Copy;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The file nodes that were silent when an operator last gave up a segment that they held. The order
 * may be carried out much later, and must not then take in a node that has gone away since.
 *
 * <p>The catalog has a counter for each such copy, which is odd while the copy is given up.
 */
record GivenUpNodes(NamespaceClient names) {
  private static final int AT_ONCE = 64;

  /** Gives up those nodes of the segments that are {@code silent}, and takes back the rest. */
  void record(List<Segment> segments, Set<String> silent, NodeDirectory nodes) {
    for (List<Segment> some : Lists.partition(segments, AT_ONCE)) {
      var records = new CompletionQueue<SegmentId, Void>(nodes.environment());
      for (Segment segment : some) {
        records.expect(
            SegmentId.of(segment.getId()),
            CompletableFuture.runAsync(
                () -> record(segment, silent, nodes),
                work -> nodes.environment().start("give up copies", work)));
      }
      while (!records.isExhausted()) {
        Throwable failure = records.next().failure();
        if (failure != null) {
          throw new StorageException(
              Reason.UNAVAILABLE, "cannot record the order: " + failure.getMessage(), failure);
        }
      }
    }
  }

  private void record(Segment segment, Set<String> silent, NodeDirectory nodes) {
    for (Copy copy : segment.getCopiesList()) {
      String counter = counterOf(segment, copy.getNode());
      long parity = silent.contains(copy.getNode()) ? 1 : 0;
      for (long now = names.generation(counter);
          now % 2 != parity;
          now = names.generation(counter)) {
        names.advanceGeneration(counter, now, nodes.newId().random());
      }
    }
  }

  /** Fails as {@code UNAVAILABLE} unless each node not heard was given up, and still is silent. */
  void requireAllBut(List<FileNodeInfo> heard, Segment segment) {
    var awaited = new ArrayList<>(segment.getCopiesList().stream().map(Copy::getNode).toList());
    awaited.removeAll(heard.stream().map(FileNodeInfo::name).toList());
    if (!awaited.isEmpty()) {
      List<String> silent = names.silentNodes();
      awaited.removeIf(
          node -> silent.contains(node) && names.generation(counterOf(segment, node)) % 2 == 1);
    }
    if (!awaited.isEmpty()) {
      throw new StorageException(
          Reason.UNAVAILABLE,
          ("no answer from %s, which may have segment %s. Start it, or if it is gone for good,"
                  + " repeat 'refloat lost abandon' once it has been silent for the whole wait")
              .formatted(String.join(" and ", awaited), SegmentId.of(segment.getId())));
    }
  }

  /** A node's name may be as long as a counter's. */
  private static String counterOf(Segment segment, String node) {
    return "given-up/"
        + SegmentId.of(segment.getId())
        + "/"
        + UUID.nameUUIDFromBytes(node.getBytes(StandardCharsets.UTF_8));
  }
}
