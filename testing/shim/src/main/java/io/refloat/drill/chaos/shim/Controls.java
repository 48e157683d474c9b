package io.refloat.drill.chaos.shim;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Steers the shim of one node, through all its restarts, by a mapped file that is laid out as in
 * control.h. The node's disk is the folder {@code data} beside that file. For one thread.
 */
public final class Controls {
  /** In place of a node's port: all callers that have not loaded the shim. */
  public static final int CLIENTS = 0;

  private static final int CLOCK_OFFSET = 0;
  private static final int DISK_DELAY = 8;
  private static final int DISK_FULL = 16;
  private static final int UNDO_GENERATION = 24;
  private static final int OWN_PORT = 32;
  private static final int LINKS_WANTED = 40;
  private static final int LINKS_APPLIED = 48;
  private static final int LINKS_ERROR = 56;
  private static final int DISK_BYTES = 64;
  private static final int DISK_FREE_BYTES = 72;
  private static final int LOSS_PERCENT = 80;
  private static final int SUSPENDED = LOSS_PERCENT + (1 << 16);
  private static final int STOPPED_AT = SUSPENDED + Long.BYTES;
  private static final int REJECTED = STOPPED_AT + Long.BYTES;
  private static final int BYTES = REJECTED + (1 << 16);

  private final Path home;
  private final ByteBuffer shared;
  private Map<Integer, Integer> losses = Map.of();
  private Set<Integer> rejected = Set.of();

  /** For the node that works in {@code home} and listens on {@code port}. Nothing is amiss yet. */
  public Controls(Path home, int port) throws IOException {
    this.home = Files.createDirectories(home);
    try (var file = FileChannel.open(home.resolve("shim.control"), CREATE, READ, WRITE)) {
      shared = file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES).order(ByteOrder.nativeOrder());
    }
    shared.put(0, new byte[BYTES]).putLong(OWN_PORT, port);
  }

  public void shiftWallClock(Duration offset) {
    shared.putLong(CLOCK_OFFSET, offset.toNanos());
  }

  /** Has the monotonic clock stand still. The node must be paused, or it could see it go back. */
  public void stopMonotonicClock() {
    shared.putLong(STOPPED_AT, System.nanoTime() - shared.getLong(SUSPENDED));
  }

  /** Has the monotonic clock go on from where it was stopped. */
  public void startMonotonicClock() {
    shared.putLong(SUSPENDED, System.nanoTime() - shared.getLong(STOPPED_AT));
    VarHandle.fullFence();
    shared.putLong(STOPPED_AT, 0);
  }

  /** Makes each sync and each positioned read take this much longer. */
  public void slowDisk(Duration delay) {
    shared.putLong(DISK_DELAY, delay.toNanos());
  }

  /** While the disk is full, a write that would make a file longer fails. */
  public void fillDisk(boolean full) {
    shared.putLong(DISK_FULL, full ? 1 : 0);
  }

  /**
   * Gives the disk a size, or with 0 its real one again. Unlike {@link #fillDisk} it reports how
   * much is free, and what is deleted can be used again.
   */
  public void limitDisk(long bytes, long freeBytes) {
    shared.putLong(DISK_FREE_BYTES, freeBytes).putLong(DISK_BYTES, bytes);
  }

  /** Loses, from now or very soon, a percentage of the packets from the node on each port. */
  public void losePackets(Map<Integer, Integer> percentByPort) {
    if (!percentByPort.equals(losses)) {
      losses.keySet().forEach(port -> shared.put(LOSS_PERCENT + port, (byte) 0));
      losses = Map.copyOf(percentByPort);
      losses.forEach((port, percent) -> shared.put(LOSS_PERCENT + port, percent.byteValue()));
      announceLinks();
    }
  }

  /** Has the node's connections to these ports refused, and very soon resets those that it has. */
  public void rejectCallsTo(Set<Integer> ports) {
    if (!ports.equals(rejected)) {
      rejected.forEach(port -> shared.put(REJECTED + port, (byte) 0));
      rejected = Set.copyOf(ports);
      rejected.forEach(port -> shared.put(REJECTED + port, (byte) 1));
      announceLinks();
    }
  }

  private void announceLinks() {
    VarHandle.fullFence();
    shared.putLong(LINKS_WANTED, shared.getLong(LINKS_WANTED) + 1);
  }

  /** Whether the node has put the last {@link #losePackets} into force. */
  public boolean linksAreAsWanted() {
    VarHandle.fullFence();
    return shared.getLong(LINKS_APPLIED) == shared.getLong(LINKS_WANTED);
  }

  /** The errno with which the kernel refused to filter this node's packets, if it ever did. */
  public OptionalInt linksError() {
    int errno = (int) shared.getLong(LINKS_ERROR);
    return errno == 0 ? OptionalInt.empty() : OptionalInt.of(errno);
  }

  /**
   * Counts all that was written so far as safe, as the kernel's own write-back makes it in time,
   * and records what is written from now on. Calling this regularly keeps the record short.
   */
  public void recordAfresh() throws IOException {
    long generation = shared.getLong(UNDO_GENERATION);
    UndoRecord.of(home, generation + 1).create();
    shared.putLong(UNDO_GENERATION, generation + 1);
    // The node may still be adding to the last one.
    UndoRecord.of(home, generation - 1).delete();
  }

  public void stopRecording() {
    shared.putLong(UNDO_GENERATION, 0);
  }

  /** Takes back what was written and not synced, and says how many writes. The node is dead. */
  public int losePower(RandomGenerator random) throws IOException {
    int lost = UndoRecord.of(home, shared.getLong(UNDO_GENERATION)).undoUnsynced(random);
    recordAfresh();
    return lost;
  }
}
