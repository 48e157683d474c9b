package io.refloat.hdfs.log;

import java.util.List;

/** For tests that write into a segment behind its writer's back. */
public final class TestBatches {
  private TestBatches() {}

  public static byte[] of(long number, byte[] entry) {
    return new LogBatch(number, List.of(entry)).encode();
  }
}
