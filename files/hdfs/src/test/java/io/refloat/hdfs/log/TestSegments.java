package io.refloat.hdfs.log;

import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.Side;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/** Lets tests of other packages take a writer's steps. */
public final class TestSegments {
  private TestSegments() {}

  /** As a writer does when the answer to its rename was lost. */
  public static void addAgain(LogDirectory directory, HdfsFileStatus segment) throws IOException {
    directory.add(SegmentFile.of(segment));
  }

  /** As a writer does that needs a new segment, and then finds that it does not. */
  public static void openAndDiscardSpare(StoreRoot root) throws IOException {
    SegmentPipeline.open(root, Side.ANY).discard();
  }

  /** A closed segment, after the last in the folder, which begins and ends at {@code first}. */
  public static void addEmpty(HdfsTree tree, String folder, long first) throws IOException {
    SegmentFile last = SegmentFile.of(tree.list(folder).orElseThrow().getLast());
    var next = new SegmentFile(last.number() + 1, first, 1, last.pipeline(), true, 0, 0);
    for (String name : List.of(next.name(), next.recoveredName())) {
      try (OutputStream file =
          tree.client().create(folder + "/" + name, false, (short) 4, 1 << 20)) {
        file.write(LogBatch.MARK.encode());
      }
    }
  }
}
