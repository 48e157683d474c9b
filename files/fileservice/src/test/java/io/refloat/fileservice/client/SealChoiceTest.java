package io.refloat.fileservice.client;

import static io.refloat.protocol.files.RevokeReply.Standing.DAMAGED;
import static io.refloat.protocol.files.RevokeReply.Standing.FOUND;
import static io.refloat.protocol.files.RevokeReply.Standing.MISSING;
import static io.refloat.protocol.files.RevokeReply.Standing.WITNESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.client.SealChoice.Testimony;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.Copy;
import io.refloat.protocol.files.RevokeReply.Standing;
import io.refloat.protocol.files.Segment;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SealChoiceTest {

  private int nodes;

  @Test
  void oneWitnessIsEnoughButTheLongestCopyDecides() {
    assertThat(end(says(WITNESS, 7))).contains(7L);
    assertThat(end(says(WITNESS, 7), says(WITNESS, 5), says(FOUND, 9))).contains(9L);
    assertThat(end(says(FOUND, 2), says(MISSING, 0), says(WITNESS, 5))).contains(5L);
  }

  @Test
  void withNoWitnessTheLongerOfTwoDecides() {
    assertThat(end(says(FOUND, 2))).isEmpty();
    assertThat(end(says(FOUND, 2), says(FOUND, 5))).contains(5L);
  }

  /** Hazard 16: a wiped or corrupt copy says "absent" about an acknowledged entry. */
  @Test
  void aMissingOrDamagedCopyCountsOnlyWhenNoneIsLeftToAsk() {
    assertThat(end(says(MISSING, 0), says(FOUND, 2))).isEmpty();
    assertThat(end(says(DAMAGED, 1), says(FOUND, 2))).isEmpty();
    assertThat(end(says(MISSING, 0), says(DAMAGED, 1), says(MISSING, 0))).isEmpty();
    assertThat(SealChoice.from(List.of(says(MISSING, 0), says(FOUND, 2)), segment(2, 0)))
        .isPresent();
  }

  @Test
  void noCopiesOutweighWhatIsOnRecordAsAcknowledged() {
    assertThat(endIfFiveAreOnRecord(says(FOUND, 4), says(FOUND, 4), says(FOUND, 4))).isEmpty();
    assertThat(endIfFiveAreOnRecord(says(WITNESS, 4))).isEmpty();
    assertThat(endIfFiveAreOnRecord(says(WITNESS, 4), says(WITNESS, 6))).contains(6L);
    assertThat(endIfFiveAreOnRecord(says(FOUND, 4), says(FOUND, 5))).contains(5L);
  }

  /** It was put back to a snapshot of five entries, memory and all. Nine were acknowledged. */
  @Test
  void oneRestoredMachineDoesNotOutweighTwoWholeCopies() {
    assertThat(endIfFiveAreOnRecord(says(WITNESS, 5), says(WITNESS, 9), says(WITNESS, 9)))
        .contains(9L);
  }

  @Test
  void bytesThatOnlyOneNodeHasMustBeCopied() {
    assertThat(
            choose(says(FOUND, 2), says(FOUND, 5))
                .orElseThrow()
                .needsCopying(SealChoiceTest::areTwo))
        .isTrue();
    assertThat(
            choose(says(WITNESS, 5), says(FOUND, 5))
                .orElseThrow()
                .needsCopying(SealChoiceTest::areTwo))
        .isFalse();
    assertThat(choose(says(WITNESS, 0)).orElseThrow().needsCopying(SealChoiceTest::areTwo))
        .isFalse();
  }

  private static boolean areTwo(List<FileNodeInfo> holders) {
    return holders.size() >= 2;
  }

  private static Optional<SealChoice> choose(Testimony... heard) {
    return SealChoice.from(List.of(heard), segment(3, 0));
  }

  private static Optional<Long> endIfFiveAreOnRecord(Testimony... heard) {
    return SealChoice.from(List.of(heard), segment(3, 500)).map(choice -> choice.frames().end());
  }

  private static Segment segment(int copies, long acknowledged) {
    return Segment.newBuilder()
        .addAllCopies(Collections.nCopies(copies, Copy.getDefaultInstance()))
        .setAcknowledged(acknowledged)
        .build();
  }

  private static Optional<Long> end(Testimony... heard) {
    return choose(heard).map(choice -> choice.frames().end());
  }

  private Testimony says(Standing standing, int frames) {
    var node =
        new FileNodeInfo("node-" + nodes++, "rack", new Address("host", 1), 1, true, true, false);
    return new Testimony(node, standing, new FrameRange(frames * 100L, 0, frames), 0);
  }
}
