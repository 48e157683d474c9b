package io.refloat.drill.stage;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.localcluster.Role;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CpuPerWriteTest {
  @Test
  void eachRoleIsChargedWhatItSpentBetweenTwoReadings() {
    CpuTime spent =
        reading(2_660, 3_490, 3_760, 4_030, 5_015)
            .minus(reading(1_000, 2_000, 3_000, 4_000, 5_000));

    assertThat(CpuPerWrite.of(spent, 10_000)).contains(new CpuPerWrite(166, 149, 76, 4.5));
  }

  @Test
  void aRoleWithNoProcessCostsNothing() {
    var spent = new CpuTime(ofMillis(1), Map.of(Role.COORDINATOR, ofMillis(2)));

    assertThat(CpuPerWrite.of(spent, 1_000)).contains(new CpuPerWrite(1, 0, 0, 2));
  }

  @Test
  void withNoWriteThereIsNoFigure() {
    assertThat(CpuPerWrite.of(reading(1, 1, 1, 1, 1), 0)).isEmpty();
  }

  private static CpuTime reading(
      int client, int servers, int files, int coordinators, int catalog) {
    return new CpuTime(
        ofMillis(client),
        Map.of(
            Role.SERVER, ofMillis(servers),
            Role.FILE_NODE, ofMillis(files),
            Role.COORDINATOR, ofMillis(coordinators),
            Role.CATALOG, ofMillis(catalog)));
  }
}
