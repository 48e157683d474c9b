package io.refloat.hdfs.log;

import static java.util.stream.Collectors.toSet;

import io.refloat.hdfs.names.HdfsCall;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.CopyMap;
import io.refloat.storage.StoragePath;
import io.refloat.storage.StorageSpace;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;

/** Where the NameNode lists each block. A user who may not list DataNodes is shown none. */
public final class HdfsCopyMap implements CopyMap {
  /** Three heartbeats. The NameNode itself calls a DataNode dead only after ten minutes. */
  private static final Duration SILENCE = Duration.ofSeconds(10);

  private final StoreRoot root;
  private final Supplier<StorageSpace> space;

  /** Once it is known, a large cluster is not listed again. */
  private volatile boolean hasChoice;

  public HdfsCopyMap(StoreRoot root, Supplier<StorageSpace> space) {
    this.root = root;
    this.space = space;
  }

  @Override
  public List<HeldRange> rangesOf(StoragePath path) {
    return HdfsCall.about(
        path,
        () -> {
          HdfsFileStatus found = root.find(path).orElse(null);
          if (found == null) {
            return List.of(HeldRange.MISSING);
          }
          return found.isDirectory()
              ? rangesOf(new LogDirectory(root, path, found.getFileId()).list())
              : blocksOf(HdfsTree.pathOf(found.getFileId()), 0, found.getLen());
        });
  }

  @Override
  public boolean hasMoreNodesThanCopies() {
    hasChoice = hasChoice || inService().size() > COPIES;
    return hasChoice;
  }

  @Override
  public int fitNodeCount() {
    if (space.get().isFull()) {
      return 0;
    }
    List<DatanodeInfo> nodes = inService();
    // Those times are of the NameNode's clock, so they are compared only with each other.
    long latest = nodes.stream().mapToLong(DatanodeInfo::getLastUpdate).max().orElse(0);
    return (int)
        nodes.stream()
            .filter(it -> it.getRemaining() > 0 && latest - it.getLastUpdate() < SILENCE.toMillis())
            .count();
  }

  private List<DatanodeInfo> inService() {
    return HdfsCall.about("the DataNodes", () -> root.tree().dataNodes(DatanodeReportType.ALL))
        .stream()
        .filter(DatanodeInfo::isInService)
        .toList();
  }

  private List<HeldRange> rangesOf(LogDirectory.Listing log) throws IOException {
    List<SegmentFile> segments = log.segments();
    var ranges = new ArrayList<HeldRange>();
    if (!segments.isEmpty() && segments.getFirst().first() > 0) {
      ranges.add(new HeldRange(0, segments.getFirst().first(), Set.of()));
    }
    // Only a reading would tell where a fenced log ends.
    long endOfLast = log.fenced() ? HeldRange.OPEN - 1 : HeldRange.OPEN;
    for (int i = 0; i < segments.size(); i++) {
      long end = i + 1 < segments.size() ? segments.get(i + 1).first() : endOfLast;
      ranges.addAll(blocksOf(segments.get(i).path(), segments.get(i).first(), end));
    }
    return ranges;
  }

  /** The range needs every block of the file, so it is given once for each set of holders. */
  private List<HeldRange> blocksOf(String file, long first, long end) throws IOException {
    LocatedBlocks blocks = root.tree().client().getLocatedBlocks(file, 0, Long.MAX_VALUE);
    return Stream.concat(
            blocks.getLocatedBlocks().stream(), Stream.ofNullable(blocks.getLastLocatedBlock()))
        .map(it -> Stream.of(it.getLocations()).map(node -> node.getXferAddr()).collect(toSet()))
        .distinct()
        .map(nodes -> new HeldRange(first, end, nodes))
        .toList();
  }
}
