package io.refloat.localcluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** One run of a node. What Java cannot tell comes from Linux's /proc, where there is one. */
public final class OsProcess {
  private final ProcessHandle handle;

  OsProcess(ProcessHandle handle) {
    this.handle = handle;
  }

  public long pid() {
    return handle.pid();
  }

  public boolean isPaused() {
    return isInState("T");
  }

  /** The processor time that it has used, on all its threads. */
  public Duration cpuTime() {
    return handle.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  /** The bytes that it has caused to be written to disks; 0 where the system does not say. */
  public long diskBytesWritten() {
    return field("io", "write_bytes").map(Long::parseLong).orElse(0L);
  }

  /** The bytes that it has written to sockets and files; 0 where the system does not say. */
  public long bytesWritten() {
    return field("io", "wchar").map(Long::parseLong).orElse(0L);
  }

  /**
   * Whether it has let go of its ports and files. Its first thread is a zombie while the others are
   * still ending, and stays one for ever in a container where nobody collects orphans.
   */
  boolean hasEnded() {
    return !handle.isAlive()
        || (isInState("Z") && field("status", "Threads").orElse("1").equals("1"));
  }

  /**
   * Whether every thread has stopped or ended. One that is syncing a file takes a while to. Once
   * the process is gone, its id may be any other thread's, which /proc would then describe.
   */
  boolean isStill() {
    String[] threads = Path.of("/proc", Long.toString(pid()), "task").toFile().list();
    return threads == null
        || !handle.isAlive()
        || Stream.of(threads)
            .flatMap(thread -> field("task/" + thread + "/status", "State").stream())
            .allMatch(state -> state.startsWith("T") || state.startsWith("Z"));
  }

  void signal(OsSignal signal) {
    signal.send(handle);
  }

  private boolean isInState(String letter) {
    return field("status", "State").orElse("").startsWith(letter);
  }

  private Optional<String> field(String file, String name) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid()), file)).stream()
          .filter(line -> line.startsWith(name + ":"))
          .map(line -> line.substring(name.length() + 1).strip())
          .findAny();
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
