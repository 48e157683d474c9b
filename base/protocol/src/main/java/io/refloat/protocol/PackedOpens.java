package io.refloat.protocol;

import io.refloat.protocol.control.Bequest;
import io.refloat.protocol.control.Open;
import io.refloat.protocol.control.PackedOpen;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.control.SortedFile;

/** Writes and reads the files of a {@link PackedOpen}, which takes about six bytes for each. */
public final class PackedOpens {
  private static final int NUMBERS_PER_FILE = 3;

  /** So that no number overflows. */
  private static final int MOST_DIGITS = 18;

  private PackedOpens() {}

  /**
   * Adds a file to an open that has its epoch. Returns false, and adds nothing, unless the path is
   * just what {@link StorageLayout#sortedFile} makes for that epoch or an earlier one.
   */
  public static boolean addFile(PackedOpen.Builder open, String path, long bytes) {
    int folder = StorageLayout.SORTED_FILES.length();
    int slash = path.indexOf('/', folder);
    if (slash < 0 || !path.startsWith(StorageLayout.SORTED_FILES)) {
      return false;
    }
    long epoch = numberIn(path, folder, slash);
    long number = numberIn(path, slash + 1, path.length());
    if (epoch < 0 || epoch > open.getEpoch() || number < 0) {
      return false;
    }
    open.addFiles(open.getEpoch() - epoch).addFiles(number).addFiles(bytes);
    return true;
  }

  /** Negative unless the text is how that number is printed. */
  private static long numberIn(String path, int from, int to) {
    int digits = to - from;
    if (digits == 0 || digits > MOST_DIGITS || (digits > 1 && path.charAt(from) == '0')) {
      return -1;
    }
    long number = 0;
    for (int i = from; i < to; i++) {
      int digit = path.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      number = 10 * number + digit;
    }
    return number;
  }

  /** The command with an ordinary open in place of a packed one. Any other is left as it is. */
  public static ShardCommand unpack(ShardCommand command) {
    if (!command.hasPackedOpen()) {
      return command;
    }
    PackedOpen packed = command.getPackedOpen();
    if (packed.getFilesCount() % NUMBERS_PER_FILE != 0) {
      throw new IllegalArgumentException("a packed open ends in the middle of a file");
    }
    var open =
        Open.newBuilder()
            .setTableId(packed.getTableId())
            .setRange(packed.getRange())
            .setFilesLostThroughEpoch(packed.getFilesLostThroughEpoch())
            .addBequests(
                Bequest.newBuilder()
                    .setDeadIncarnation(packed.getDeadIncarnation())
                    .setEpoch(packed.getEpoch())
                    .setFlushedThrough(packed.getFlushedThrough()));
    for (int i = 0; i < packed.getFilesCount(); i += NUMBERS_PER_FILE) {
      long epoch = packed.getEpoch() - packed.getFiles(i);
      open.addFiles(
          SortedFile.newBuilder()
              .setPath(StorageLayout.sortedFile(epoch, packed.getFiles(i + 1)))
              .setBytes(packed.getFiles(i + 2))
              .setRange(packed.getRange()));
    }
    return command.toBuilder().setOpen(open).build();
  }
}
