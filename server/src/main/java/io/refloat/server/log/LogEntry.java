package io.refloat.server.log;

import io.refloat.shard.Edit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One entry of the log, from when edits begin to gather in it until they are applied. On storage it
 * is just those edits back to back: each carries its own length, checksum, epoch and counter.
 */
final class LogEntry {
  private final LogPosition position;
  private final List<Edit> edits = new ArrayList<>();
  private final CompletableFuture<Boolean> acknowledged = new CompletableFuture<>();
  private int size;

  LogEntry(LogPosition position) {
    this.position = position;
  }

  LogPosition position() {
    return position;
  }

  /** The entry that follows this one, to which no more is added. */
  LogEntry next() {
    return new LogEntry(new LogPosition(position.entry() + 1, position.offset() + size));
  }

  void add(Edit edit) {
    edits.add(edit);
    size += edit.bytes().length;
  }

  int size() {
    return size;
  }

  byte[] encode() {
    ByteBuffer bytes = ByteBuffer.allocate(size);
    edits.forEach(edit -> bytes.put(edit.bytes()));
    return bytes.array();
  }

  /** To be completed with what {@link #awaitDurable} returns. */
  CompletableFuture<Boolean> acknowledged() {
    return acknowledged;
  }

  /**
   * True once the entry and all before it are durable. False means that the incarnation is over,
   * and that the entry may be in the log or not.
   */
  boolean awaitDurable() {
    return acknowledged.join();
  }

  void apply() {
    edits.forEach(Edit::apply);
  }
}
