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
    "EDIT,               11, eeb46b63",
    "LOG_ENTRY,          11, 32dc4e14",
    "BLOCK,              11, ca66ba06",
    "COLUMN_BLOCK,       11, c99480a8",
    "SORTED_FILE,        11, 066fd1d9",
    "SUMMARIZED_FILE,    11, f908a11d",
    "DEDUP_TABLE,        11, e8264628",
    "MANIFEST,           11, 9c999c05",
    "LOCATOR,            11, 40b19142",
    "FRAMES,             11, cdf6962c",
    "CATALOG_COMMAND,    11, cab1aa1d",
    "CATALOG_SNAPSHOT,   11, 6f236568",
    "PROCEDURE_LOG,      11, 5535849f",
    "PROCEDURE_SNAPSHOT, 11, d5486ce0",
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
