package io.refloat.server.wal;

/** The start of a log entry: its number, and how many bytes all entries before it took. */
public record WalPosition(long entry, long offset) {
  public WalPosition orEarlier(WalPosition other) {
    return entry <= other.entry ? this : other;
  }

  WalPosition after(int entryBytes) {
    return new WalPosition(entry + 1, offset + entryBytes);
  }
}
