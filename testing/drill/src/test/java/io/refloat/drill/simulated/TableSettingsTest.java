package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.cloneTable;
import static io.refloat.client.OperationRequest.createSnapshot;
import static io.refloat.client.OperationRequest.disableTable;
import static io.refloat.client.OperationRequest.enableTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.client.BulkLoad;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RowChange;
import io.refloat.client.TableInfo.Settings;
import io.refloat.protocol.Limits;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Disabled and read-only tables, attributes, and the keys that cut a shard for readers. */
class TableSettingsTest extends SnapshotTestCase {
  private static final OperationRequest ALTER =
      OperationRequest.alterTable("t", List.of(), List.of());

  @Test
  void aDisabledTableRefusesRequestsThroughRestartsUntilItIsEnabled() {
    run(
        session -> {
          session.run(disableTable("t"));
          assertFails(Code.TABLE_DISABLED, () -> session.table("t").get("1"));
          session.cluster().restartAll(session.cluster().storage);

          assertFails(Code.TABLE_DISABLED, () -> session.put("t", "2"));
          assertFails(Code.TABLE_DISABLED, () -> session.rows("t"));
          session.run(enableTable("t"));
          assertThat(session.rows("t")).isEqualTo(ROWS);
        });
  }

  @Test
  void aReadOnlyTableAnswersReadsAndIsStillSoAfterItWasDisabled() {
    run(
        session -> {
          session.run(ALTER.withReadOnly(true));
          session.run(disableTable("t"));
          session.run(enableTable("t"));

          assertFails(Code.READ_ONLY, () -> session.put("t", "2"));
          assertThat(session.rows("t")).isEqualTo(ROWS);
        });
  }

  @Test
  void noWriteIsUnderWayOnceATableIsReadOnly() {
    run(
        session -> {
          var slow = new Faults.Fate.Succeed(Duration.ofMillis(800), Duration.ZERO);
          session.cluster().serverFaults =
              Faults.on(Faults.Call.APPEND, StorageLayout.SERVER_LOGS, slow);
          var write = session.table("t").writeAsync(RowChange.of("2").put("f", "q", "v"));
          session.cluster().sleep(Duration.ofMillis(20));
          assertThat(write).isNotDone();

          session.run(ALTER.withReadOnly(true));

          session.cluster().sleep(Duration.ofMillis(5));
          assertThat(write).isCompleted();
        });
  }

  @Test
  void aLoadIsRefusedWhetherItBeganBeforeOrAfter() {
    run(
        session -> {
          try (BulkLoad load = session.cluster().client.beginBulkLoad("t")) {
            load.put("2", "f", "q", "v");
            session.run(ALTER.withReadOnly(true));

            assertThatThrownBy(load::commit).hasMessageContaining("'t' is read-only");
          }
          assertThatThrownBy(() -> session.cluster().client.beginBulkLoad("t"))
              .hasMessageContaining("'t' is read-only");
          assertThat(session.rows("t")).isEqualTo(ROWS);
        });
  }

  @Test
  void aCloneIsEnabledAndARestoredTableStaysAsItWasButBothGetTheSnapshotsAttributes() {
    run(
        session -> {
          session.run(ALTER.withAttributes(Map.of("owner", "ops")));
          session.run(disableTable("t"));
          session.run(createSnapshot("t", "s"));
          session.run(ALTER.withAttributes(Map.of("owner", "", "tier", "1")));
          assertThat(settingsOf("t", session).attributes()).isEqualTo(Map.of("tier", "1"));

          session.run(cloneTable("s", "u"));
          session.run(OperationRequest.restoreSnapshot("s"));

          assertThat(settingsOf("u", session))
              .isEqualTo(new Settings(false, false, Map.of("owner", "ops")));
          assertThat(settingsOf("t", session))
              .isEqualTo(new Settings(true, false, Map.of("owner", "ops")));
          assertFails(Code.TABLE_DISABLED, () -> session.rows("t"));
          session.run(enableTable("t"));
          session.run(OperationRequest.restoreSnapshot("s"));
          assertThat(session.rows("t")).isEqualTo(ROWS).isEqualTo(session.rows("u"));
        });
  }

  @Test
  void aTableHasItsSettingsFromItsCreation() {
    run(
        session -> {
          session.run(
              OperationRequest.createTable("u", List.of(Family.named("f")), List.of())
                  .withReadOnly(true)
                  .withAttributes(Map.of("note", "größer\n<b>")));

          assertFails(Code.READ_ONLY, () -> session.put("u", "2"));
          assertThat(settingsOf("u", session).attributes()).containsEntry("note", "größer\n<b>");
        });
  }

  @Test
  void attributesPastTheirLimitsAreRefusedAndChangeNothing() {
    run(
        session -> {
          String half = "x".repeat(Limits.MAX_ATTRIBUTE_BYTES / 2);
          session.run(ALTER.withAttributes(Map.of("a", half)));

          session.assertRefused(ALTER.withAttributes(Map.of("b", half)), Code.INVALID, "at most");
          session.assertRefused(
              ALTER.withAttributes(Map.of("a b", "x")), Code.INVALID, "attribute name");
          assertThat(settingsOf("t", session).attributes()).containsOnlyKeys("a");
        });
  }

  @Test
  void cutKeysGivePartsOfAboutEqualBytesThoughRowsAreUneven() {
    run(
        session -> {
          session.cluster().create("u", 1);
          var random = new SplittableRandom(1);
          int[] sizes = IntStream.range(0, 2_000).map(row -> row < 200 ? 8_000 : 500).toArray();
          var rows = new ArrayList<RowChange>();
          for (int row = 0; row < sizes.length; row++) {
            var value = new byte[sizes[row]];
            random.nextBytes(value);
            rows.add(
                RowChange.of("%04d".formatted(row))
                    .put("f", copyFromUtf8("q"), ByteString.copyFrom(value)));
          }
          session.table("u").writeAll(rows);
          assertThat(session.admin().cutKeys("u", ByteString.EMPTY, 4)).isEmpty();
          session.run(OperationRequest.flushTable("u"));

          var bounds = new ArrayList<>(List.of(0, sizes.length));
          session
              .admin()
              .cutKeys("u", ByteString.EMPTY, 4)
              .forEach(key -> bounds.add(bounds.size() - 1, Integer.valueOf(key.toStringUtf8())));

          int even = IntStream.of(sizes).sum() / 4;
          assertThat(
                  IntStream.range(1, bounds.size())
                      .map(
                          part ->
                              IntStream.range(bounds.get(part - 1), bounds.get(part))
                                  .map(row -> sizes[row])
                                  .sum()))
              .hasSize(4)
              .allSatisfy(bytes -> assertThat(bytes).isBetween(even * 4 / 5, even * 6 / 5));
        });
  }

  private static Settings settingsOf(String table, Session session) {
    return session.admin().table(table).settings();
  }

  private static void assertFails(Code code, ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(RefloatException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
