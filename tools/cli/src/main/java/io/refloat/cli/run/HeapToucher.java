package io.refloat.cli.run;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.refloat.environment.Environment;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the kernel back the whole heap with memory, while the node already serves. On a virtual
 * machine the first touch can take seconds for each GB. {@code -XX:+AlwaysPreTouch} pays that
 * before the node starts, which a cluster that has lost power cannot afford; and an untouched heap
 * pays it inside the collector's pauses, in the middle of some later recovery.
 */
final class HeapToucher {
  private static final Logger log = LoggerFactory.getLogger(HeapToucher.class);

  /** Faults pages in as a write would, and changes no byte. Since Linux 5.14. */
  private static final int MADV_POPULATE_WRITE = 23;

  /** One huge page, since nothing else can be mapped or unmapped during a step. */
  private static final long STEP_BYTES = 2 << 20;

  /** It rests this many times as long as it works, and so leaves most of a core to the requests. */
  private static final int REST_FACTOR = 3;

  private static final Pattern ANONYMOUS =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p \\p{XDigit}+ 00:00 0\\s*");

  /** Addresses from {@code start} up to {@code end}. */
  record Mapping(long start, long end) {
    long bytes() {
      return end - start;
    }
  }

  private HeapToucher() {}

  /** Begins after {@code delay}, since it would slow a recovery that follows the start at once. */
  static void start(Environment environment, Duration delay) {
    environment.after(
        delay, () -> environment.startDedicated("heap-toucher", () -> touchOrWarn(environment)));
  }

  /** The heap among the lines of a process's map, if it is all committed. */
  static Optional<Mapping> heapIn(List<String> map, long heapBytes) {
    return map.stream()
        .map(ANONYMOUS::matcher)
        .filter(Matcher::matches)
        .map(line -> new Mapping(addressIn(line, 1), addressIn(line, 2)))
        .max(Comparator.comparingLong(Mapping::bytes))
        .filter(largest -> largest.bytes() > heapBytes / 2);
  }

  private static long addressIn(Matcher line, int group) {
    return Long.parseUnsignedLong(line.group(group), 16);
  }

  private static void touchOrWarn(Environment environment) {
    try {
      long start = environment.nanos();
      List<String> map = Files.readAllLines(Path.of("/proc/self/maps"));
      Mapping heap =
          heapIn(map, Runtime.getRuntime().maxMemory())
              .orElseThrow(() -> new IOException("it is not committed; make -Xms equal to -Xmx"));
      touch(heap, environment);
      log.info(
          "Touched {} MiB of heap in {} ms",
          heap.bytes() >> 20,
          environment.since(start).toMillis());
    } catch (IOException e) {
      log.warn("Cannot touch the heap, so give -XX:+AlwaysPreTouch: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @SuppressWarnings("restricted")
  private static void touch(Mapping memory, Environment environment)
      throws IOException, InterruptedException {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    for (long at = memory.start(); at < memory.end(); at += STEP_BYTES) {
      long start = environment.nanos();
      if (populate(madvise, at, Math.min(STEP_BYTES, memory.end() - at)) != 0) {
        throw new IOException("the kernel refuses, as those before Linux 5.14 do");
      }
      environment.sleep(environment.since(start).multipliedBy(REST_FACTOR));
    }
  }

  private static int populate(MethodHandle madvise, long address, long bytes) {
    try {
      return (int) madvise.invokeExact(address, bytes, MADV_POPULATE_WRITE);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
