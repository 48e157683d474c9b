package io.refloat.hdfs.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.hdfs.log.SegmentCopy.Found;
import java.util.List;
import org.junit.jupiter.api.Test;

class CopyQuorumTest {
  @Test
  void theOtherOfTwoCopiesIsHeardThoughTheFirstSeemsCurrent() {
    var quorum = new CopyQuorum(List.of("first", "other"));

    quorum.add("first", Found.CURRENT);
    assertThat(quorum.needsNoMore()).isFalse();
    assertThat(quorum.isReached()).as("should the other never answer").isTrue();

    quorum.add("other", Found.DOUBTFUL);
    assertThat(quorum.needsNoMore()).isTrue();
  }
}
