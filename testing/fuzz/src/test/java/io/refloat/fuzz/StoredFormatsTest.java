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
    "EDIT,               3, c7de1486",
    "BLOCK,              3, ca66ba06",
    "SORTED_FILE,        3, 066fd1d9",
    "DEDUP_TABLE,        3, e8264628",
    "MANIFEST,           3, 9c999c05",
    "LOCATOR,            3, 4d92a657",
    "FRAMES,             3, cdf6962c",
    "CATALOG_COMMAND,    3, 3d9955fe",
    "CATALOG_SNAPSHOT,   3, 009c228e",
    "PROCEDURE_LOG,      3, 69901d99",
    "PROCEDURE_SNAPSHOT, 3, 49738500",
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
