package io.refloat.cli.operations;

import io.refloat.cli.frame.Escapes;
import io.refloat.cli.frame.TextTable;
import io.refloat.protocol.admin.ListLossesReply;
import io.refloat.protocol.admin.LostFile;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The files and logs that shards need and storage has lost, with the keys that they may have held.
 */
public record LossListing(int total, List<File> files, List<Claim> claims) {
  /** What a caller says is lost, whose role could not have made it. */
  public record Claim(String path, String reporter) {}

  /** {@code moreKeys} says that some ranges are left out. */
  public record File(String path, String kind, int shards, List<Keys> keys, boolean moreKeys) {
    static File of(LostFile file) {
      return new File(
          file.getPath(),
          file.getKind().name().toLowerCase(Locale.ROOT),
          file.getShards(),
          file.getKeysList().stream().map(Keys::of).toList(),
          file.getMoreKeys());
    }
  }

  /** An empty start or end is that of the table. */
  public record Keys(String table, String start, String end) {
    static Keys of(LostFile.Keys keys) {
      return new Keys(
          keys.getTable(),
          Escapes.escape(keys.getRange().getStart()),
          Escapes.escape(keys.getRange().getEnd()));
    }
  }

  public static LossListing of(ListLossesReply reply) {
    return new LossListing(
        reply.getTotal(),
        reply.getFirstList().stream().map(File::of).toList(),
        reply.getClaimsList().stream()
            .map(it -> new Claim(it.getPath(), it.getReporter()))
            .toList());
  }

  /** With at most {@code lines} in its table. */
  public String text(int lines) {
    if (claims.isEmpty()) {
      return textOfFiles(lines);
    }
    var table = new TextTable("PATH", "CLAIMED BY");
    claims.stream().limit(lines).forEach(it -> table.row(it.path, it.reporter));
    return """
        %s
        Callers claim that these are lost, which their roles could not have written:
        %s
        Only their own requests fail, until 'refloat lost abandon'. If no disk went back in time, revoke them.\
        """
        .formatted(textOfFiles(lines), table);
  }

  private String textOfFiles(int lines) {
    if (total == 0) {
      return "No shard needs anything that is lost.";
    }
    var table = new TextTable("PATH", "KIND", "TABLE", "START", "END");
    int rows = 0;
    for (File file : files) {
      if (file.shards == 0 && rows++ < lines) {
        table.row(file.path, "end of a log", "any that its writer had", "", "");
      }
      for (Keys keys : file.keys) {
        if (rows++ < lines) {
          table.row(file.path, file.kind, keys.table, keys.start, keys.end);
        }
      }
    }
    boolean cut = rows > lines || total > files.size() || files.stream().anyMatch(File::moreKeys);
    return """
        LOST files and logs that shards need: %d. They may have held these keys%s:

        %s

        Start any dead file node that still has its disk. If none has, 'refloat lost abandon' goes on without them.\
        """
            .formatted(total, cut ? ", among others" : "", table)
        + shortfall().map(it -> "\n" + it).orElse("");
  }

  /** What to tell the operator if the coordinator has not named every file. */
  Optional<String> shortfall() {
    return total <= files.size()
        ? Optional.empty()
        : Optional.of(
            ("Only %d of the %d can be listed or given up at a time. Repeat 'refloat lost list' and"
                    + " 'refloat lost abandon --all --yes --no-wait' for the rest, which the first order may wait for.")
                .formatted(files.size(), total));
  }
}
