package io.refloat.storage;

import java.util.List;

/**
 * A file, or some entries of a log, of which storage has no copy left that it can reach or still
 * waits for. It is not lost for good while a disk that held one may yet come back.
 *
 * @param entries for a log; those of a part that could not be sealed are unknown, and so are all
 * @param cutOff acknowledged entries that the log was fenced without, as a copy has shown that
 *     returned afterwards. The log reads well without them, and may have been deleted since
 */
public record LostData(StoragePath path, List<Entries> entries, List<Entries> cutOff) {
  public LostData {
    entries = List.copyOf(entries);
    cutOff = List.copyOf(cutOff);
  }

  /** From {@code first} up to but not including {@code end}. */
  public record Entries(long first, long end) {
    public static final Entries ALL = new Entries(0, Long.MAX_VALUE);
  }
}
