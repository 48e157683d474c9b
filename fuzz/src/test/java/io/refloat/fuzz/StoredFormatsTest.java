package io.refloat.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.folder.FolderFormat;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ties {@link FolderFormat#CURRENT} to the bytes that the real encoders make of some samples. */
class StoredFormatsTest {
  @ParameterizedTest
  @CsvSource({
    "EDIT,               2, 71f1d475",
    "BLOCK,              2, 9f3b1585",
    "SORTED_FILE,        2, b6a4addb",
    "DEDUP_TABLE,        2, e8264628",
    "MANIFEST,           2, 9c999c05",
    "LOCATOR,            2, 00268aee",
    "FRAMES,             2, cdf6962c",
    "CATALOG_COMMAND,    2, 06968ae3",
    "CATALOG_SNAPSHOT,   2, f3571939",
    "PROCEDURE_LOG,      2, b2b4699a",
    "PROCEDURE_SNAPSHOT, 2, c25e495c",
  })
  void whatIsStoredChangesOnlyWithTheFormatsNumber(FuzzTargets stored, int format, String checksum)
      throws Exception {
    var found = new CRC32C();
    stored.create().seeds().forEach(found::update);

    assertThat("%d, %08x".formatted(FolderFormat.CURRENT, found.getValue()))
        .as("%s: if its encoding has changed, and not just its samples, raise the number", stored)
        .isEqualTo(format + ", " + checksum);
  }
}
