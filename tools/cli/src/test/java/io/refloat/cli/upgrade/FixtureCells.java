package io.refloat.cli.upgrade;

import static com.google.common.base.Preconditions.checkState;
import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.FamilyChange;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/** What a fixture holds. Each value begins with "kept" if it must show, and "gone" if not. */
final class FixtureCells {
  static final String PLAIN = "plain";
  static final String AGEING = "ageing";

  /** Far longer than a fixture ever runs, and far shorter than its steps of the time. */
  private static final Duration HOUR = Duration.ofHours(1);

  private static final Duration BRIEF = Duration.ofSeconds(2);

  private final Random random = new Random(1);
  private final List<String> kept = new ArrayList<>();

  static void createTables(RefloatClient client) {
    List<Family> plain =
        List.of(
            Family.named("one").withMaxVersions(1),
            Family.named("three").withMaxVersions(3),
            Family.named("raised").withMaxVersions(1),
            Family.named("dropped"));
    List<Family> ageing =
        List.of(
            Family.named("hour").withMaxAge(HOUR),
            Family.named("brief").withMaxAge(BRIEF),
            Family.named("raised").withMaxAge(BRIEF));
    List<ByteString> splits = OperationRequest.evenHexSplits(6);
    client.admin().run(OperationRequest.createTable(PLAIN, plain, splits));
    client.admin().run(OperationRequest.createTable(AGEING, ageing, splits));
  }

  /** Cells that are still stored, but that {@link #raiseLimits} must not bring back. */
  void writeUnderLowLimits(RefloatClient client) {
    for (String row : rows("limits")) {
      client.table(PLAIN).write(RowChange.of(row).put("raised", "q", gone()));
      client.table(PLAIN).write(RowChange.of(row).put("dropped", "q", gone()));
      client.table(AGEING).write(RowChange.of(row).put("raised", "q", gone()));
    }
    client.admin().run(OperationRequest.flushTable(AGEING));
    client.admin().run(OperationRequest.flushTable(PLAIN));
    for (String row : rows("limits")) {
      client.table(PLAIN).write(RowChange.of(row).put("raised", "q", kept()));
    }
    client.admin().run(OperationRequest.changeFamilies(PLAIN, List.of(), List.of("dropped")));
  }

  static void raiseLimits(RefloatClient client) {
    List<FamilyChange> plain =
        List.of(
            FamilyChange.of("raised").withMaxVersions(5),
            FamilyChange.adding(Family.named("dropped")));
    List<FamilyChange> ageing = List.of(FamilyChange.of("raised").withMaxAge(HOUR));
    client.admin().run(OperationRequest.changeFamilies(PLAIN, plain, List.of()));
    client.admin().run(OperationRequest.changeFamilies(AGEING, ageing, List.of()));
  }

  /**
   * Gives every shard each kind of edit, in rows of this stage's own, and returns the values that
   * must show. {@code now} is what the nodes' wall clocks say.
   */
  List<String> write(RefloatClient client, String stage, Instant now) {
    int before = kept.size();
    for (String row : rows(stage)) {
      writeVersions(client.table(PLAIN), row);
      writeDeletes(client.table(PLAIN), row + "-deletes");
      client
          .table(AGEING)
          .write(
              RowChange.of(row)
                  .put("hour", "server", kept())
                  .put("hour", copyFromUtf8("client"), micros(now), copyFromUtf8(kept()))
                  .put("hour", copyFromUtf8("old"), micros(now) / 2, copyFromUtf8(gone()))
                  .put("brief", "q", gone())
                  .put("raised", "q", kept()));
    }
    for (String row : rows("counter")) {
      client.table(PLAIN).increment(copyFromUtf8(row), "one", ByteString.EMPTY, 7);
    }
    return List.copyOf(kept.subList(before, kept.size()));
  }

  void writeBrief(RefloatClient client) {
    for (String row : rows("brief")) {
      client.table(AGEING).write(RowChange.of(row).put("brief", "q", gone()));
    }
  }

  /** Values that lie outside their blocks, and make each server split its log ahead. */
  void writeLarge(RefloatClient client, String stage) {
    for (String row : rows(stage + "-large")) {
      client.table(PLAIN).write(RowChange.of(row).put("one", "q", kept() + " ".repeat(100_000)));
    }
  }

  /** Rows that {@link #delete} takes away in a later stage, and so from another file. */
  void writeDoomed(RefloatClient client, String stage) {
    for (String row : rows("doomed-" + stage)) {
      client.table(PLAIN).write(RowChange.of(row).put("one", "q", gone()));
    }
  }

  static void delete(RefloatClient client, String stage) {
    for (String row : rows("doomed-" + stage)) {
      client.table(PLAIN).write(RowChange.of(row).deleteRow());
    }
  }

  /** So that a fixture does not take a wrong answer of the build that wrote it for the truth. */
  void check(List<String> listing) {
    String all = String.join("\n", listing);
    checkState(!all.contains("gone"), "a cell shows that should not");
    kept.forEach(value -> checkState(all.contains(value), "%s does not show", value));
  }

  private void writeVersions(Table table, String row) {
    ByteString column = copyFromUtf8("q");
    for (int version = 1; version <= 4; version++) {
      ByteString value = copyFromUtf8(version == 1 ? gone() : kept());
      table.write(RowChange.of(row).put("three", column, version * 1_001L, value));
    }
    table.write(RowChange.of(row).put("one", "q", gone()).put("raised", "q", kept()));
    table.write(
        RowChange.of(row)
            .onlyIfAbsent("dropped", column)
            .put("one", "q", kept())
            .put("raised", "q", kept())
            .putNewest("dropped", column, copyFromUtf8(kept()))
            .putInPlace("one", copyFromUtf8("in place"), 5_000, copyFromUtf8(kept()))
            .putPicked("one", ByteString.fromHex("00ff"), 6_001, copyFromUtf8(kept())));
  }

  private void writeDeletes(Table table, String row) {
    table.write(RowChange.of(row).put("raised", "q", gone()));
    table.write(RowChange.of(row).deleteRow());
    table.write(
        RowChange.of(row)
            .put("one", "a", gone())
            .put("one", "b", kept())
            .put("three", "a", gone()));
    table.write(RowChange.of(row).deleteColumn("one", copyFromUtf8("a")).deleteFamily("three"));
  }

  /** A key that has rows on both sides in the shard that begins at {@code start}. */
  static ByteString keyAmidRowsFrom(ByteString start) {
    return rows("g").stream()
        .filter(key -> key.compareTo(start.toStringUtf8()) > 0)
        .map(ByteString::copyFromUtf8)
        .findFirst()
        .orElseThrow();
  }

  /** One for each shard that a table begins with. */
  private static List<String> rows(String name) {
    return "1469ce".chars().mapToObj(digit -> (char) digit + "0-" + name).toList();
  }

  private String kept() {
    kept.add(HexFormat.of().toHexDigits(random.nextLong()));
    return "kept-" + kept.getLast();
  }

  private String gone() {
    return "gone-" + HexFormat.of().toHexDigits(random.nextLong());
  }

  private static long micros(Instant instant) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
  }
}
