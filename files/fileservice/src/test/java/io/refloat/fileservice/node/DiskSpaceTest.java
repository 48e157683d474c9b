package io.refloat.fileservice.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSpaceTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          an empty disk                      | AMPLE  |   8000 |    8000 | AMPLE
          a fifth is left                    | AMPLE  |   1590 |    8000 | SCARCE
          a little is deleted                | SCARCE |   1700 |    8000 | SCARCE
          much is deleted                    | SCARCE |   1900 |    8000 | AMPLE
          the reserve is reached             | SCARCE |    240 |    8000 | FULL
          a little of that is deleted        | FULL   |    270 |    8000 | FULL
          more of that is deleted            | FULL   |    300 |    8000 | SCARCE
          half of the reserve is gone        | FULL   |    120 |    8000 | EXHAUSTED
          a small disk has the least reserve | AMPLE  |     90 |     200 | FULL
          a large disk is long only tight    | AMPLE  | 100000 | 8000000 | TIGHT
          a large disk is used nearly whole  | AMPLE  |   2100 | 8000000 | SCARCE
          but for room to rewrite a shard    | AMPLE  |   2000 | 8000000 | FULL
          """)
  void getsWorseAtOnceAndBetterOnlyByAMargin(
      String situation, DiskSpace before, long freeMib, long totalMib, DiskSpace expected) {
    assertThat(before.after(new Disk.Space(freeMib << 20, totalMib << 20)))
        .as(situation)
        .isEqualTo(expected);
  }
}
