package io.refloat.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RoomSurveyTest {
  @Test
  void aRoomyNodeTakesOnlyOneCopy() {
    assertThat(RoomSurvey.roomOf(List.of(100.0, 9000.0, 100.0, 100.0))).isEqualTo(150);
    assertThat(RoomSurvey.roomOf(List.of(100.0, 9000.0, 9000.0, 100.0))).isEqualTo(200);
  }

  @Test
  void filesFitUntilOnlyOneRackHasRoom() {
    double unknown = Double.POSITIVE_INFINITY;
    assertThat(RoomSurvey.mostAcross(List.of(100.0, unknown, 100.0, 100.0))).isEqualTo(150);
    assertThat(RoomSurvey.mostAcross(List.of(0.0, 9000.0, 8000.0, 0.0))).isEqualTo(4000);
    assertThat(RoomSurvey.mostAcross(List.of(unknown, unknown, 1.0))).isEqualTo(Long.MAX_VALUE);
    assertThat(RoomSurvey.mostAcross(List.of(100.0))).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void threeNodesEachTakeACopyUntilTwoAreFull() {
    assertThat(RoomSurvey.roomOf(List.of(150.0, 150.0, 150.0))).isEqualTo(150);
    assertThat(RoomSurvey.roomOf(List.of(0.0, 900.0, 150.0))).isEqualTo(150);
    assertThat(RoomSurvey.roomOf(List.of(150.0, 150.0, 150.0, 150.0))).isEqualTo(200);
  }
}
