package io.refloat.fileservice.client;

import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.Copy;
import io.refloat.protocol.files.ListLostReply;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * The file nodes that were silent when an operator last gave up something that they held. The order
 * may be carried out much later, and must not then take in a node that has gone away since.
 *
 * <p>The catalog has a counter for each such node, which is odd while the node is given up.
 */
record GivenUpNodes(NamespaceClient names) {
  /** Gives up the silent nodes of what is {@code lost}, and takes back the rest. */
  void record(List<ListLostReply.Name> lost, LongSupplier callers) {
    List<String> silent = names.silentNodes();
    for (String node : holdersOf(lost)) {
      long parity = silent.contains(node) ? 1 : 0;
      for (long value = valueOf(node); value % 2 != parity; value = valueOf(node)) {
        names.advanceGeneration(counterOf(node), value, callers.getAsLong());
      }
    }
  }

  /** Fails as {@code UNAVAILABLE} unless each node not heard was given up, and still is silent. */
  void requireAllBut(List<FileNodeInfo> heard, Segment segment) {
    var awaited = new ArrayList<>(segment.getCopiesList().stream().map(Copy::getNode).toList());
    awaited.removeAll(heard.stream().map(FileNodeInfo::name).toList());
    if (!awaited.isEmpty()) {
      List<String> silent = names.silentNodes();
      awaited.removeIf(node -> silent.contains(node) && valueOf(node) % 2 == 1);
    }
    if (!awaited.isEmpty()) {
      throw new StorageException(
          Reason.UNAVAILABLE,
          ("no answer from %s, which may have segment %s. Start it, or if it is gone for good,"
                  + " repeat 'refloat lost abandon' once it has been silent for the whole wait")
              .formatted(String.join(" and ", awaited), SegmentId.of(segment.getId())));
    }
  }

  private static Set<String> holdersOf(List<ListLostReply.Name> lost) {
    var holders = new TreeSet<String>();
    lost.stream()
        .flatMap(name -> name.getSegmentsList().stream())
        .flatMap(segment -> segment.getCopiesList().stream())
        .forEach(copy -> holders.add(copy.getNode()));
    return holders;
  }

  private long valueOf(String node) {
    return names.generation(counterOf(node));
  }

  /** A node's name may be as long as a counter's. */
  private static String counterOf(String node) {
    return "given-up/" + UUID.nameUUIDFromBytes(node.getBytes(StandardCharsets.UTF_8));
  }
}
