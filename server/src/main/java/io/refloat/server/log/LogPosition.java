package io.refloat.server.log;

/** The start of a log entry: its number, and how many bytes all entries before it took. */
public record LogPosition(long entry, long offset) {
  public LogPosition orEarlier(LogPosition other) {
    return entry <= other.entry ? this : other;
  }

  LogPosition after(int entryBytes) {
    return new LogPosition(entry + 1, offset + entryBytes);
  }
}
