package io.refloat.fileservice.client;

import static java.util.stream.Collectors.toSet;

import io.refloat.fileservice.segment.FrameRange;
import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.Log;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.CopyMap;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Where the catalog lists the copies of each segment. */
record CatalogCopyMap(NodeDirectory nodes, NamespaceClient names) implements CopyMap {
  @Override
  public List<HeldRange> rangesOf(StoragePath path) {
    EntryReply entry = names.lookUp(path);
    if (entry.hasLog()) {
      return rangesOf(entry.getLog());
    }
    return List.of(entry.hasFile() ? sealed(entry.getFile()) : HeldRange.MISSING);
  }

  @Override
  public boolean hasMoreNodesThanCopies() {
    return nodes.unretired().count() > COPIES;
  }

  @Override
  public int fitNodeCount() {
    return (int) new CopyPlacement(nodes).inGoodStanding(_ -> true).count();
  }

  private List<HeldRange> rangesOf(Log log) {
    var ranges = new ArrayList<HeldRange>();
    if (log.getFirst() > 0) {
      ranges.add(new HeldRange(0, log.getFirst(), Set.of()));
    }
    log.getSegmentsList().stream()
        .filter(segment -> !SegmentChain.framesOf(segment).isEmpty())
        .forEach(segment -> ranges.add(sealed(segment)));
    long sealedEnd = ranges.stream().mapToLong(HeldRange::end).max().orElse(0);
    log.getSegmentsList().stream()
        .filter(segment -> !segment.hasSealed() && segment.getAcknowledged() > 0)
        .forEach(open -> ranges.add(new HeldRange(sealedEnd, HeldRange.OPEN, holdersOf(open))));
    return ranges;
  }

  private HeldRange sealed(Segment segment) {
    FrameRange frames = SegmentChain.framesOf(segment);
    return new HeldRange(frames.first(), frames.end(), holdersOf(segment));
  }

  private Set<String> holdersOf(Segment segment) {
    List<FileNodeInfo> listed = nodes.holding(segment.getCopiesList());
    return listed.stream().anyMatch(FileNodeInfo::alive)
        ? listed.stream().map(FileNodeInfo::name).collect(toSet())
        : Set.of();
  }
}
