package io.refloat.drill.storage.workload;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.storage.FencedLog;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogHistoryTest {
  private final LogHistory history = new LogHistory(new StoragePath("log"));

  @BeforeEach
  void sendThreeAndAcknowledgeOne() {
    history.sending();
    history.sending();
    history.sending();
    history.acknowledged(0);
  }

  @Test
  void anEntryThatTheFenceKeptMayBeAcknowledgedAfterIt() {
    fenceAt(2);

    assertThatCode(() -> history.acknowledged(1)).doesNotThrowAnyException();
  }

  @Test
  void aFenceMayNotDropAnAcknowledgedEntry() {
    assertBroken(() -> fenceAt(0), "1 entries were acknowledged, but it ends at 0");
  }

  @Test
  void anEntryThatTheFenceDroppedMayNotBeAcknowledgedLater() {
    fenceAt(1);

    assertBroken(() -> history.acknowledged(1), "2 entries were acknowledged");
  }

  @Test
  void anEntrySentAfterADeletionMayNotBeAcknowledged() {
    history.cutOff();
    history.sending();
    history.acknowledged(1);
    history.acknowledged(2);

    assertBroken(() -> history.acknowledged(3), "sent after the fence");
  }

  @Test
  void sealersMustAgree() {
    fenceAt(2);

    assertBroken(() -> fenceAt(3), "one fence gave");
  }

  @Test
  void aFenceMayNotInventEntries() {
    assertBroken(() -> fenceAt(4), "only 3 had been sent");
  }

  @Test
  void aFenceMayNotDropWhatAFollowerSaw() {
    history.readUpTo(3);

    assertBroken(() -> fenceAt(2), "3 entries were read");
  }

  @Test
  void aReaderMustSeeTheEndThatTheSealersSaw() {
    history.fencing(0);
    history.readEnd(1);

    assertBroken(() -> fenceAt(2), "readers were told");
  }

  @Test
  void aLiveLogHasNoEnd() {
    assertBroken(() -> history.readEnd(1), "before any fence");
  }

  @Test
  void onlyWhatTheWriterTrimmedMayBeMissingFromTheStart() {
    history.trimming(1);

    assertBroken(() -> history.fenced(new FencedLog(2, 3, List.of(new Span(2, 3, 1)))), "starts");
  }

  @Test
  void spansMayNotLeaveAGap() {
    var spans = List.of(new Span(0, 1, 1), new Span(2, 3, 1));

    assertBroken(() -> history.fenced(new FencedLog(0, 3, spans)), "bad spans");
  }

  @Test
  void aFailureIsFinalForLaterAppends() {
    history.appendFailed(new StorageException(Reason.UNAVAILABLE, "stalled"));

    assertBroken(() -> history.acknowledged(1), "after an append failed");
  }

  @Test
  void aWriterIsNotFencedUnlessSomebodyFencesIt() {
    assertBroken(() -> history.appendFailed(new StorageException(Reason.FENCED, "no")), "FENCED");
  }

  private void fenceAt(long end) {
    history.fencing(0);
    history.fenced(new FencedLog(0, end, end == 0 ? List.of() : List.of(new Span(0, end, 1))));
  }

  private static void assertBroken(Runnable answer, String complaint) {
    assertThatThrownBy(answer::run)
        .isInstanceOf(BrokenPromise.class)
        .hasMessageContaining(complaint);
  }
}
