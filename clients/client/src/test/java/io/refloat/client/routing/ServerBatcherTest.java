package io.refloat.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.Refusal;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ServerBatcherTest {
  private static final Linger UNHURRIED = Linger.NONE;
  private static final Linger CROWDED = Linger.of(100_000, 0);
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
    new SentCall(first, 0).take(new RequestKind.Reply(List.of(answer), credit), (_, _) -> {});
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
  void aCallHasTheRequestsOfOneCallerOnly() {
    for (Request get :
        List.of(Attempts.getFor("a", "t"), Attempts.getFor("b", "t"), Attempts.getFor("a", "u"))) {
      link.laneFor(get).add(Attempts.of(get, 0));
    }

    assertThat(takeCalls(0, UNHURRIED))
        .map(
            call ->
                call.attempts().stream().map(it -> it.request.laneKey.behalf().getName()).toList())
        .containsExactly(List.of("a", "a"), List.of("b"));
  }

  @Test
  void patientWritesLeaveTogetherOnceThePaceAllows() {
    add(RequestKind.WRITE, 1, 0);
    List<ServerBatcher.Call> first = takeCalls(0, CROWDED);
    add(RequestKind.WRITE, 2, MILLISECOND);
    first.forEach(ServerBatcherTest::end);
    add(RequestKind.WRITE, 5, 28 * MILLISECOND);

    assertThat(first).hasSize(1);
    assertThat(takeCalls(29 * MILLISECOND, CROWDED)).isEmpty();
    assertThat(takeCalls(30 * MILLISECOND, CROWDED))
        .singleElement()
        .matches(call -> call.attempts().size() == 2 && call.isPatient());
  }

  @Test
  void neitherAReadNorAnAwaitedWriteWaitsForPatientCallsOrTravelsInOne() {
    for (int number = 1; number <= 3; number++) {
      add(RequestKind.WRITE, number, 0);
      takeCalls(0, UNHURRIED);
    }
    add(RequestKind.GET, 4, 0);
    add(RequestKind.SCAN, 5, 0);
    Request awaited = Attempts.request(RequestKind.WRITE, "table", Manner.AWAITED, 6);
    link.laneFor(awaited).add(Attempts.of(awaited, 0));

    List<ServerBatcher.Call> calls = takeCalls(0, CROWDED);

    assertThat(calls).noneMatch(ServerBatcher.Call::isPatient);
    assertThat(calls)
        .flatExtracting(ServerBatcher.Call::attempts)
        .extracting(it -> it.request.number)
        .containsExactly(4L, 5L, 6L);
  }

  @Test
  void aFewWritesAreEnoughForACall() {
    add(RequestKind.WRITE, 0, 0);
    takeCalls(0, CROWDED);
    LongStream.range(1, Linger.ENOUGH_WRITES).forEach(number -> add(RequestKind.WRITE, number, 0));
    assertThat(takeCalls(0, CROWDED)).isEmpty();

    add(RequestKind.WRITE, Linger.ENOUGH_WRITES, 0);

    assertThat(takeCalls(0, CROWDED)).hasSize(1);
  }

  @Test
  void aRequestThatHasWaitedForItsShardDoesNotWaitForThePaceToo() {
    add(RequestKind.WRITE, 2, 0);
    takeCalls(0, CROWDED);
    add(RequestKind.WRITE, 1, -1_000 * MILLISECOND);

    assertThat(takeCalls(MILLISECOND, CROWDED)).hasSize(1);
  }

  @Test
  void aRequestThatWasRefusedWaitsForThePace() {
    add(RequestKind.WRITE, 2, 0);
    takeCalls(0, CROWDED);
    Request refused = Attempts.request(RequestKind.WRITE, "table", 1);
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
  void aLargeBatchWaitsNeitherForThePaceNorForTheBeat() {
    add(RequestKind.WRITE, 0, 0);
    takeCalls(0, CROWDED);
    LongStream.rangeClosed(1, 200).forEach(number -> add(RequestKind.WRITE, number, 0));

    assertThat(takeCalls(0, CROWDED))
        .singleElement()
        .matches(call -> call.attempts().size() == 200 && !call.isPatient());
  }

  @Test
  void gatheringEndsWhenNothingMoreComes() {
    add(RequestKind.WRITE, 1, 0);
    takeCalls(0, CROWDED);
    add(RequestKind.WRITE, 2, MILLISECOND);

    assertThat(takeCalls(5 * MILLISECOND, Linger.of(5_000, 4 * MILLISECOND))).isEmpty();
    assertThat(takeCalls(6 * MILLISECOND, Linger.of(5_000, 5 * MILLISECOND))).hasSize(1);
  }

  private List<ServerBatcher.Call> takeCalls(long nowNanos, Linger pace) {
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
