package io.refloat.fileservice.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalInt;

/**
 * The number of the format in which a cluster keeps everything, as a node's folder records it. A
 * build that went on from another's data would fail halfway, and leave what neither can read.
 */
public final class FolderFormat {
  /**
   * Raise it with every change to anything that is stored: the catalog's log and snapshot, copies,
   * the coordinator's log and snapshot, servers' logs, and sorted files.
   */
  public static final int CURRENT = 3;

  /** Of the builds that recorded none. */
  private static final int UNNUMBERED = 0;

  private static final String IF_LOST =
      ". If this build did, the file `format` has been lost: copy it from another node's folder";

  private static final int BYTES = 2 * Integer.BYTES;

  private FolderFormat() {}

  /**
   * Writes nothing. A record that is damaged or cannot be read passes, since a bad disk must not
   * need a human.
   *
   * @param used a glob for the names that are made only after {@link #record}
   * @throws IllegalStateException if the folder holds data of another format
   */
  public static void require(Path folder, String used) {
    int found = read(folder, used).orElse(CURRENT);
    if (found != CURRENT) {
      throw new IllegalStateException(
          refusalOf(folder, found) + (found == UNNUMBERED ? IF_LOST : ""));
    }
  }

  /** The same for a folder that says what it holds. One that has lost its record passes. */
  public static void requireNoOtherRecord(Path folder) {
    if (Files.exists(fileIn(folder))) {
      require(folder, "*");
    }
  }

  public static String refusalOf(Object holder, int found) {
    return ("%s holds data of format %d, and this build reads only format %d. Nothing was changed;"
            + " start the build that wrote it")
        .formatted(holder, found, CURRENT);
  }

  /** Durable once the folder has been synced. */
  public static void record(Path folder) throws IOException {
    try (var file = FileChannel.open(fileIn(folder), CREATE, WRITE)) {
      file.write(ByteBuffer.wrap(encode(CURRENT)));
      file.force(true);
    }
  }

  private static OptionalInt read(Path folder, String used) {
    try {
      byte[] bytes = Files.readAllBytes(fileIn(folder));
      int format = bytes.length == BYTES ? ByteBuffer.wrap(bytes).getInt() : UNNUMBERED;
      return Arrays.equals(bytes, encode(format)) ? OptionalInt.of(format) : OptionalInt.empty();
    } catch (NoSuchFileException e) {
      return holds(folder, used) ? OptionalInt.of(UNNUMBERED) : OptionalInt.empty();
    } catch (IOException e) {
      return OptionalInt.empty();
    }
  }

  private static boolean holds(Path folder, String glob) {
    try (DirectoryStream<Path> names = Files.newDirectoryStream(folder, glob)) {
      return names.iterator().hasNext();
    } catch (IOException e) {
      return false;
    }
  }

  private static Path fileIn(Path folder) {
    return folder.resolve("format");
  }

  /** The number, and its complement as a check. */
  private static byte[] encode(int format) {
    return ByteBuffer.allocate(BYTES).putInt(format).putInt(~format).array();
  }
}
