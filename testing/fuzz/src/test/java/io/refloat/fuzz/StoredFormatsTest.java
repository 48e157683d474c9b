package io.refloat.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.ClusterVersion;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ties {@link ClusterVersion#NEWEST} to the bytes that the real encoders make of some samples. */
class StoredFormatsTest {
  @ParameterizedTest
  @CsvSource({
    "EDIT,               8, eeb46b63",
    "LOG_ENTRY,          8, 8f0377ed",
    "BLOCK,              8, ca66ba06",
    "COLUMN_BLOCK,       8, c99480a8",
    "SORTED_FILE,        8, 066fd1d9",
    "SUMMARIZED_FILE,    8, d7a7b5d9",
    "DEDUP_TABLE,        8, e8264628",
    "MANIFEST,           8, 9c999c05",
    "LOCATOR,            8, 49594c69",
    "FRAMES,             8, cdf6962c",
    "CATALOG_COMMAND,    8, 0f10f5b9",
    "CATALOG_SNAPSHOT,   8, 0741d8cd",
    "PROCEDURE_LOG,      8, 69901d99",
    "PROCEDURE_SNAPSHOT, 8, 6d66b8dd",
  })
  void whatIsStoredChangesOnlyWithTheFormatsNumber(FuzzTargets stored, int format, String checksum)
      throws Exception {
    var found = new CRC32C();
    stored.create().seeds().forEach(found::update);

    assertThat("%d, %08x".formatted(ClusterVersion.NEWEST.number(), found.getValue()))
        .as(
            "%s: if its encoding has changed, and not just its samples, add a cluster version (docs/internals/formats.md)",
            stored)
        .isEqualTo(format + ", " + checksum);
  }
}
