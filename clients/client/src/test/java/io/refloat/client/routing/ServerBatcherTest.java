package io.refloat.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.LingerPolicy;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.Refusal;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ServerBatcherTest {
  private static final LingerPolicy UNHURRIED = new LingerPolicy(0);
  private static final LingerPolicy CROWDED = new LingerPolicy(100_000);
  private static final long MILLISECOND = 1_000_000;

  private final ServerBatcher link = new ServerBatcher();

  @Test
  void aRequestThatIsTriedAgainLeavesAheadOfThoseThatCameAfterIt() {
    LongStream.range(100, 1_000).forEach(number -> add(RequestKind.GET, number, 0));
    add(RequestKind.GET, 7, 0);

    assertThat(takeCalls(0, UNHURRIED).get(0).attempts())
        .extracting(it -> it.request.number)
        .startsWith(7L, 100L, 101L);
  }

  @Test
  void noMoreIsSentThanTheServersCreditAllows() {
    int each = add(RequestKind.GET, 0, 0).bytes;
    ServerBatcher.Call first = takeCalls(0, UNHURRIED).get(0);
    var answer = new RequestKind.Answer(Refusal.getDefaultInstance(), Get.getDefaultInstance());
    Progress credit = Progress.newBuilder().setCreditBytes(300 * each).build();
    new SentCall(first, 0).take(new RequestKind.Reply(List.of(answer), credit, 0), (_, _) -> {});
    LongStream.range(1, 1_000).forEach(number -> add(RequestKind.GET, number, 0));

    List<ServerBatcher.Call> calls = takeCalls(0, UNHURRIED);

    assertThat(calls).extracting(call -> call.attempts().size()).containsExactly(256, 44);
    assertThat(takeCalls(1_000 * MILLISECOND, UNHURRIED)).isEmpty();
    end(calls.get(1));
    assertThat(takeCalls(1_000 * MILLISECOND, UNHURRIED).get(0).attempts()).hasSize(44);
  }

  @Test
  void oneTablesBacklogHoldsUpNoOtherTable() {
    LongStream.range(0, 10_000).forEach(number -> add(RequestKind.GET, number, 0));
    takeCalls(0, UNHURRIED);
    Attempt quiet = Attempts.of(Attempts.request(RequestKind.GET, "quiet", 0), 0);
    link.laneFor(quiet.request).add(quiet);

    assertThat(takeCalls(0, UNHURRIED))
        .flatExtracting(ServerBatcher.Call::attempts)
        .containsExactly(quiet);
  }

  @Test
  void whatComesDuringACallLeavesTogetherWhateverItsKindOnceThePaceAllows() {
    add(RequestKind.WRITE, 1, 0);
    List<ServerBatcher.Call> first = takeCalls(0, CROWDED);
    add(RequestKind.WRITE, 2, MILLISECOND);
    first.forEach(ServerBatcherTest::end);
    add(RequestKind.GET, 3, 2 * MILLISECOND);
    add(RequestKind.SCAN, 4, 3 * MILLISECOND);
    add(RequestKind.WRITE, 5, 28 * MILLISECOND);

    assertThat(first).hasSize(1);
    assertThat(takeCalls(29 * MILLISECOND, CROWDED)).isEmpty();
    assertThat(takeCalls(30 * MILLISECOND, CROWDED))
        .extracting(call -> call.attempts().size())
        .containsExactly(2, 1, 1);
  }

  @Test
  void aRequestThatHasWaitedForItsShardDoesNotWaitForThePaceToo() {
    add(RequestKind.WRITE, 2, 0);
    takeCalls(0, CROWDED);
    add(RequestKind.GET, 1, -1_000 * MILLISECOND);

    assertThat(takeCalls(MILLISECOND, CROWDED)).hasSize(1);
  }

  @Test
  void aRequestThatWasRefusedWaitsForThePace() {
    add(RequestKind.WRITE, 2, 0);
    takeCalls(0, CROWDED);
    Request refused = Attempts.request(RequestKind.GET, "table", 1);
    refused.admittedNanos = -1_000 * MILLISECOND;
    link.laneFor(refused).add(Attempts.of(refused, 1));

    assertThat(takeCalls(MILLISECOND, CROWDED)).isEmpty();
  }

  @Test
  void aLinkIsIdleOnlyWhenNothingIsQueuedOrInFlight() {
    add(RequestKind.GET, 1, 0);
    assertThat(link.isIdle()).isFalse();
    List<ServerBatcher.Call> calls = takeCalls(0, CROWDED);
    assertThat(link.isIdle()).isFalse();
    calls.forEach(ServerBatcherTest::end);
    assertThat(link.isIdle()).isTrue();
  }

  @Test
  void aLargeBatchDoesNotWaitForThePace() {
    add(RequestKind.GET, 0, 0);
    takeCalls(0, CROWDED);
    LongStream.rangeClosed(1, 200).forEach(number -> add(RequestKind.GET, number, 0));

    assertThat(takeCalls(0, CROWDED).get(0).attempts()).hasSize(200);
  }

  @Test
  void writesLeaveJustBeforeTheServersBeatWhateverThePaceAndGetsDoNotWaitForIt() {
    add(RequestKind.WRITE, 1, 0);
    takeCalls(0, UNHURRIED).forEach(ServerBatcherTest::end);
    link.nextAppendIn(26 * MILLISECOND, 4 * MILLISECOND);
    add(RequestKind.WRITE, 2, 5 * MILLISECOND);
    add(RequestKind.GET, 3, 5 * MILLISECOND);

    assertThat(takeCalls(20 * MILLISECOND, UNHURRIED))
        .extracting(call -> call.kind())
        .containsExactly(RequestKind.GET);
    assertThat(takeCalls(25 * MILLISECOND, CROWDED))
        .extracting(call -> call.kind())
        .containsExactly(RequestKind.WRITE);
  }

  @Test
  void anAnswerThatIsLateOrAbsurdHoldsWritesUpOnlyBriefly() {
    link.nextAppendIn(1_000 * MILLISECOND, 0);
    add(RequestKind.WRITE, 1, 0);
    assertThat(takeCalls(60 * MILLISECOND, UNHURRIED)).hasSize(1);
    add(RequestKind.WRITE, 2, 61 * MILLISECOND);

    assertThat(takeCalls(89 * MILLISECOND, UNHURRIED)).isEmpty();
    assertThat(takeCalls(90 * MILLISECOND, UNHURRIED)).hasSize(1);
  }

  @Test
  void aLargeBatchDoesNotWaitForTheBeat() {
    link.nextAppendIn(30 * MILLISECOND, 0);
    LongStream.rangeClosed(1, 200).forEach(number -> add(RequestKind.WRITE, number, 0));

    assertThat(takeCalls(0, CROWDED)).hasSize(1);
  }

  @Test
  void gatheringEndsWhenNothingMoreComes() {
    add(RequestKind.WRITE, 1, 0);
    takeCalls(0, CROWDED);
    add(RequestKind.WRITE, 2, MILLISECOND);

    assertThat(takeCalls(5 * MILLISECOND, ServerBatcher.paceOf(5_000, 4 * MILLISECOND))).isEmpty();
    assertThat(takeCalls(6 * MILLISECOND, ServerBatcher.paceOf(5_000, 5 * MILLISECOND))).hasSize(1);
  }

  private List<ServerBatcher.Call> takeCalls(long nowNanos, LingerPolicy pace) {
    return link.takeCalls(nowNanos, pace, Attempt::counts);
  }

  private static void end(ServerBatcher.Call call) {
    new SentCall(call, 0).lose();
  }

  private Request add(RequestKind kind, long number, long admittedNanos) {
    Request request = Attempts.request(kind, "table", number);
    request.admittedNanos = admittedNanos;
    link.laneFor(request).add(Attempts.of(request, 0));
    return request;
  }
}
