package io.refloat.fileservice.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoomTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          an empty disk                      | AMPLE | 8000 |    8000 | AMPLE
          a fifth is left                    | AMPLE | 1590 |    8000 | TIGHT
          a little is deleted                | TIGHT | 1700 |    8000 | TIGHT
          much is deleted                    | TIGHT | 1900 |    8000 | AMPLE
          the reserve is reached             | TIGHT |  240 |    8000 | NONE
          a little of that is deleted        | NONE  |  270 |    8000 | NONE
          more of that is deleted            | NONE  |  300 |    8000 | TIGHT
          a small disk has the least reserve | AMPLE |   60 |     200 | NONE
          a large disk is used nearly whole  | AMPLE |  600 | 8000000 | TIGHT
          """)
  void getsWorseAtOnceAndBetterOnlyByAMargin(
      String situation, Room before, long freeMib, long totalMib, Room expected) {
    assertThat(before.after(new Disk.Space(freeMib << 20, totalMib << 20)))
        .as(situation)
        .isEqualTo(expected);
  }
}
