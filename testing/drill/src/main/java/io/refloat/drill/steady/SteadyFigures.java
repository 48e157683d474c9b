package io.refloat.drill.steady;

import io.refloat.drill.stage.CpuPerWrite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a steady drill measured, with nulls for the parts that were left out. Processor time and
 * bytes to disk are those of every process of the cluster together.
 *
 * @param writesPerS from 32 threads, 1,000 rows at a time, like the next two
 * @param diskBytesPerClientByte all copies of the log, and the flushes and compactions meanwhile
 * @param singleWritesPerS from 64 threads, one row at a time
 * @param openLoopAcknowledgedPerS if it is less than what was offered, the cluster fell behind
 * @param cpuMicrosPerWrite of the open-loop traffic
 * @param heapBytesPerUnflushedEdit the growth of the servers' live heaps, retry memory included
 * @param countedBytesPerUnflushedEdit what the servers reckon for their memory tables
 */
public record SteadyFigures(
    @Nullable Long writesPerS,
    @Nullable Long writesPerCpuS,
    @Nullable Double diskBytesPerClientByte,
    @Nullable Long singleWritesPerS,
    @Nullable Long singleWritesPerCpuS,
    @Nullable Integer openLoopWritesPerS,
    @Nullable Long openLoopAcknowledgedPerS,
    int clients,
    @Nullable CpuPerWrite cpuMicrosPerWrite,
    @Nullable Double writeP99Ms,
    @Nullable Double readP99Ms,
    @Nullable Double heapBytesPerUnflushedEdit,
    @Nullable Double countedBytesPerUnflushedEdit,
    int rowBytes,
    WarmUp warmUp,
    List<String> options) {

  /** The rates of its last rounds. If they are still rising, it was too short. */
  public record WarmUp(double eachS, List<Long> batchedWritesPerS, List<Long> singleWritesPerS) {}
}
