package io.refloat.fileservice.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.VersionGate;
import io.refloat.environment.VersionRange;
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
 * The cluster version that a node's folder records. An older build must not start there: it would
 * fail halfway, and leave what no build can read.
 */
public final class FolderFormat {
  /** Of the builds that recorded none. */
  private static final int UNNUMBERED = 0;

  private static final int BYTES = 2 * Integer.BYTES;

  private FolderFormat() {}

  /**
   * Tells {@code gate} what the folder records, and writes nothing. A record that is damaged or
   * cannot be read passes, since a bad disk must not need a human.
   *
   * @param used a glob for the names that are made only after {@link #record}
   * @throws IllegalStateException if this build cannot use the folder
   */
  public static void require(Path folder, String used, VersionGate gate) {
    OptionalInt number = read(folder, used);
    if (number.isEmpty()) {
      return;
    }
    var found = new ClusterVersion(number.getAsInt());
    if (ClusterVersion.OLDEST_STORED.isAfter(found)) {
      throw new IllegalStateException(
          ("%s holds data of format %s, which must be migrated (see docs/operating/upgrading.md). Nothing was"
                  + " changed. If no build has changed, the file `format` has been lost: copy it"
                  + " from another node's folder")
              .formatted(folder, found));
    }
    // An older record stays until the catalog has risen, so that the node can still go back.
    if (!gate.learn(found) && found.isAfter(gate.supported().newest())) {
      throw new IllegalStateException(
          "%s is left unchanged, because %s"
              .formatted(folder, gate.supported().mismatch("this node", found)));
    }
  }

  /** The same for a folder that says what it holds. One that has lost its record passes. */
  public static void requireNoOtherRecord(Path folder) {
    if (Files.exists(fileIn(folder))) {
      require(folder, "*", new VersionGate(VersionRange.OF_THIS_BUILD));
    }
  }

  /**
   * Records the active version, which bars the builds that lack it. A new file is durable once the
   * folder has been synced.
   */
  public static void record(Path folder, VersionGate gate) throws IOException {
    try (var file = FileChannel.open(fileIn(folder), CREATE, WRITE)) {
      file.write(ByteBuffer.wrap(encode(gate.activeAtLeast().number())));
      file.force(true);
    }
  }

  /** So that a node need not write at every start, as it could not on a full disk. */
  public static boolean isRecorded(Path folder, VersionGate gate) {
    return read(folder, "*").orElse(UNNUMBERED) == gate.activeAtLeast().number();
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
