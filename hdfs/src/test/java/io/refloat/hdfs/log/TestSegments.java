package io.refloat.hdfs.log;

import java.io.IOException;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/** Lets tests of other packages take a writer's steps. */
public final class TestSegments {
  private TestSegments() {}

  /** As a writer does when the answer to its rename was lost. */
  public static void addAgain(LogDirectory directory, HdfsFileStatus segment) throws IOException {
    directory.add(SegmentFile.of(segment));
  }
}
