// Exports every table of a cluster of 0c425d1a, whose own export drops timestamps. It runs on that
// build: OLD_CHECKOUT/dev java /path/to/Export.java HOST:PORT,HOST:PORT /new/folder
// See docs/operating/upgrading.md.

import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.RefloatClient;
import io.refloat.client.Row;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.client.TableInfo;

void main(String[] args) throws IOException {
  if (args.length != 2 || !Path.of(args[1]).isAbsolute() || Files.exists(Path.of(args[1]))) {
    System.err.println("give the coordinators' addresses, and the whole path of a new folder");
    System.exit(2);
  }
  Path folder = Files.createDirectories(Path.of(args[1]));
  var script = new ArrayList<>(List.of("set -e", "here=$(dirname \"$0\")"));
  try (RefloatClient client = RefloatClient.connect(args[0])) {
    for (TableInfo table : client.admin().tables()) {
      String name = table.name();
      Files.write(
          folder.resolve(name + ".splits"),
          client.admin().shards(name).stream().skip(1).map(it -> escape(it.start())).toList());
      long cells = export(client.table(name), folder.resolve(name + ".tsv"));
      IO.println(name + ": " + cells + " cell(s)");
      script.addAll(commandsFor(table));
    }
  }
  // Last, so that an export that was cut short cannot be imported.
  Files.write(folder.resolve("import.sh"), script);
  IO.println("Now run: sh " + folder.resolve("import.sh") + " NEW_REFLOAT [OPTION...]");
}

long export(Table table, Path file) throws IOException {
  long cells = 0;
  Scan everything = Scan.all().select(Cells.NEWEST.versions(Integer.MAX_VALUE)).inPieces();
  try (Writer out = Files.newBufferedWriter(file)) {
    for (Row row : table.scan(everything)) {
      String key = escape(row.key());
      for (Cell cell : row.cells()) {
        out.write(key + "\t" + cell.family() + ":" + escape(cell.qualifier()) + "\t");
        out.write(escape(cell.value()) + "\t@" + cell.timestampMicros() + "\n");
        cells++;
      }
    }
  }
  return cells;
}

/** Names need no quoting. The token lets the script be run again after a failure. */
List<String> commandsFor(TableInfo table) {
  if (table.families().isEmpty()) { // the command creates no table without one
    return List.of(
        creation(table, "--family stand_in"),
        "\"$@\" table alter %s --drop-family stand_in --yes --purge --token %s"
            .formatted(table.name(), UUID.randomUUID()));
  }
  return List.of(
      creation(table, table.families().stream().map(this::option).collect(Collectors.joining(" "))),
      "\"$@\" import %1$s < \"$here/%1$s.tsv\"".formatted(table.name()));
}

String creation(TableInfo table, String families) {
  return "\"$@\" table create %1$s %2$s --splits \"$here/%1$s.splits\" --token %3$s"
      .formatted(table.name(), families, UUID.randomUUID());
}

String option(Family family) {
  return "--family %s,versions=%d%s"
      .formatted(
          family.name(),
          family.maxVersions(),
          family.maxAge().isZero() ? "" : ",age=" + roundedUp(family.maxAge()));
}

/** The command line takes nine digits, and nothing finer than milliseconds. */
String roundedUp(Duration age) {
  long millis = age.plusNanos(999_999).toMillis();
  long seconds = Math.ceilDiv(millis, 1_000);
  if (millis < 1_000_000_000) {
    return millis + "ms";
  }
  return seconds < 1_000_000_000 ? seconds + "s" : Math.ceilDiv(seconds, 86_400) + "d";
}

String escape(ByteString bytes) {
  var text = new StringBuilder(bytes.size());
  for (byte each : bytes.toByteArray()) {
    if (each > ' ' && each <= '~' && each != '\\' && each != '"') {
      text.append((char) each);
    } else {
      text.append("\\x").append(HexFormat.of().toHexDigits(each));
    }
  }
  return text.toString();
}
