package io.refloat.fileservice.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.catalog.disk.MemberDiskStatus;
import io.refloat.fileservice.catalog.disk.RaftPosition;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.protocol.files.group.Description.Disk;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoteHighWatermarkTest {
  private final VoteHighWatermark promised = new VoteHighWatermark(9, new RaftPosition(7, 100));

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

  private static MemberDiskStatus disk(Disk condition, long term, long index) {
    return new MemberDiskStatus(
        condition, term, new RaftPosition(term, index), VoterSet.of(List.of()));
  }
}
