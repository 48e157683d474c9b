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
    "EDIT,               10, eeb46b63",
    "LOG_ENTRY,          10, 32dc4e14",
    "BLOCK,              10, ca66ba06",
    "COLUMN_BLOCK,       10, c99480a8",
    "SORTED_FILE,        10, 066fd1d9",
    "SUMMARIZED_FILE,    10, d7a7b5d9",
    "DEDUP_TABLE,        10, e8264628",
    "MANIFEST,           10, 9c999c05",
    "LOCATOR,            10, ec289680",
    "FRAMES,             10, cdf6962c",
    "CATALOG_COMMAND,    10, 29aabcaa",
    "CATALOG_SNAPSHOT,   10, 24fbc74e",
    "PROCEDURE_LOG,      10, 5535849f",
    "PROCEDURE_SNAPSHOT, 10, 82dae03e",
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
