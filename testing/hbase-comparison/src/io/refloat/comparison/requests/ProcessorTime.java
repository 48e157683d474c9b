package io.refloat.comparison.requests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Processor time used so far, as Linux counts it. */
public final class ProcessorTime {
  private static final double TICKS_PER_SECOND = 100;

  private ProcessorTime() {}

  /** The whole machine's user, nice, system and interrupt time. */
  public static double machineSeconds() throws IOException {
    String[] ticks = Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +");
    return seconds(ticks, 1, 2, 3, 6, 7);
  }

  /** The time of this process and its children, including those that have ended. */
  public static double ownSeconds() throws IOException {
    ProcessHandle self = ProcessHandle.current();
    double total = 0;
    for (ProcessHandle process : Stream.concat(Stream.of(self), self.children()).toList()) {
      String[] ticks = Files.readString(Path.of("/proc/" + process.pid() + "/stat")).split(" ");
      total += seconds(ticks, 13, 14, 15, 16);
    }
    return total;
  }

  private static double seconds(String[] ticks, int... fields) {
    return IntStream.of(fields).mapToLong(i -> Long.parseLong(ticks[i])).sum() / TICKS_PER_SECOND;
  }
}
