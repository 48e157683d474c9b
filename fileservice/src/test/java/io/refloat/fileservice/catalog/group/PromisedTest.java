package io.refloat.fileservice.catalog.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.catalog.disk.Position;
import io.refloat.fileservice.catalog.disk.Roster;
import io.refloat.fileservice.catalog.disk.Standing;
import io.refloat.protocol.files.group.Description.Disk;
import java.util.List;
import org.junit.jupiter.api.Test;

class PromisedTest {
  private final Promised promised = new Promised(9, new Position(7, 100));

  @Test
  void aDiskMayHoldMoreThanWasPromised() {
    assertThat(promised.isKeptBy(disk(Disk.USED, 7, 100))).isTrue();
    assertThat(promised.isKeptBy(disk(Disk.USED, 8, 101))).isTrue();
  }

  @Test
  void aShorterLogHasForgottenEntries() {
    assertThat(promised.isKeptBy(disk(Disk.USED, 8, 99))).isFalse();
  }

  @Test
  void aLongerLogOfAnEarlierTermHasOtherEntries() {
    assertThat(promised.isKeptBy(disk(Disk.USED, 6, 200))).isFalse();
  }

  @Test
  void aDamagedDiskKeepsNothing() {
    assertThat(promised.isKeptBy(disk(Disk.DAMAGED, 7, 100))).isFalse();
  }

  private static Standing disk(Disk condition, long term, long index) {
    return new Standing(condition, term, new Position(term, index), Roster.of(List.of()));
  }
}
