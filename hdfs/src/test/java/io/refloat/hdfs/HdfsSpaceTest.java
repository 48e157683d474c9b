package io.refloat.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.storage.StorageSpace;
import io.refloat.storage.StorageSpace.Level;
import org.junit.jupiter.api.Test;

class HdfsSpaceTest {
  private static final long GIB = 1 << 30;

  @Test
  void serversKeepLessLogAndThenRefusePutsAndThenFiles() {
    assertThat(HdfsSpace.of(8 * GIB, 1024 * GIB)).isEqualTo(StorageSpace.AMPLE);
    StorageSpace tight = HdfsSpace.of(5 * GIB, 1024 * GIB);
    assertThat(tight.isFull()).isFalse();
    assertThat(tight.unflushedBytes()).isLessThan(GIB);
    assertThat(HdfsSpace.of(3 * GIB, 1024 * GIB).level()).isEqualTo(Level.FULL);
    assertThat(HdfsSpace.of(GIB, 1024 * GIB).level()).isEqualTo(Level.EXHAUSTED);
  }

  @Test
  void aNameNodeThatKnowsNoDataNodeYetIsNotFull() {
    assertThat(HdfsSpace.of(0, 0)).isEqualTo(StorageSpace.AMPLE);
  }
}
