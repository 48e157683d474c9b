package io.refloat.cli.upgrade;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.RefloatClient;
import io.refloat.client.Row;
import io.refloat.client.Scan;
import io.refloat.client.TableInfo;
import io.refloat.protocol.table.Granularity;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A zip file with the disks of a stopped cluster, and a listing of all that it showed last. */
final class FixtureArchive {
  static final String DISKS = "disks";
  private static final String LISTING = "listing.txt";
  private static final int LONGEST_VALUE_SHOWN = 64;

  private FixtureArchive() {}

  static void pack(Path folder, List<String> listing, Path archive) throws IOException {
    Files.deleteIfExists(archive);
    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", "true"))) {
      copy(folder.resolve(DISKS), zip.getPath(DISKS));
      Files.write(zip.getPath(LISTING), listing);
    }
  }

  /** Returns the listing. */
  static List<String> unpack(Path archive, Path folder) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      copy(zip.getPath(DISKS), folder.resolve(DISKS));
      return Files.readAllLines(zip.getPath(LISTING));
    }
  }

  /** A line for each family and for each version of each cell. Archives depend on its form. */
  static List<String> listingOf(RefloatClient client) {
    var lines = new ArrayList<String>();
    for (TableInfo table : client.admin().tables()) {
      for (Family family : table.families()) {
        lines.add(
            "%s family %s: %d versions, age %s"
                .formatted(table.name(), family.name(), family.maxVersions(), family.maxAge()));
      }
      if (!table.settings().attributes().isEmpty()) {
        lines.add(
            "%s disabled: %b, read-only: %b, %s"
                .formatted(
                    table.name(),
                    table.settings().disabled(),
                    table.settings().readOnly(),
                    table.settings().attributes()));
      }
      if (table.settings().disabled()) {
        continue;
      }
      Cells cells = Cells.NEWEST.versions(1_000).tellPicked();
      Scan everything =
          Scan.all()
              .select(table.granularity() == Granularity.ANY_MILLIS ? cells.inMillis() : cells);
      for (Row row : client.table(table.name()).scan(everything)) {
        row.cells().forEach(cell -> lines.add(table.name() + " " + line(row.key(), cell)));
      }
    }
    return lines;
  }

  /** Leaves out each node's ballast, which is only noise that it grows again. */
  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> tree = Files.walk(from)) {
      for (Path source : tree.filter(path -> !path.endsWith("ballast")).toList()) {
        Files.copy(source, to.resolve(from.relativize(source).toString()));
      }
    }
  }

  private static String line(ByteString row, Cell cell) {
    return "%s %s:%s @%d by the %s = %s"
        .formatted(
            text(row),
            cell.family(),
            text(cell.qualifier()),
            cell.timestampMicros(),
            cell.picked() ? "server" : "client",
            text(cell.value()));
  }

  private static String text(ByteString bytes) {
    return bytes.size() <= LONGEST_VALUE_SHOWN
        ? TextFormat.escapeBytes(bytes)
        : text(bytes.substring(0, 32)) + "... " + Hashing.sha256().hashBytes(bytes.toByteArray());
  }
}
