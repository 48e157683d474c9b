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
    "EDIT,               9, eeb46b63",
    "LOG_ENTRY,          9, 8f0377ed",
    "BLOCK,              9, ca66ba06",
    "COLUMN_BLOCK,       9, c99480a8",
    "SORTED_FILE,        9, 066fd1d9",
    "SUMMARIZED_FILE,    9, d7a7b5d9",
    "DEDUP_TABLE,        9, e8264628",
    "MANIFEST,           9, 9c999c05",
    "LOCATOR,            9, ec289680",
    "FRAMES,             9, cdf6962c",
    "CATALOG_COMMAND,    9, 29aabcaa",
    "CATALOG_SNAPSHOT,   9, 24fbc74e",
    "PROCEDURE_LOG,      9, cc690ecd",
    "PROCEDURE_SNAPSHOT, 9, 63ba5b16",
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
