package io.refloat.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.Address;
import io.refloat.protocol.data.Change;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerBatchersTest {
  private static final Address ONE = new Address("one", 1);
  private static final Address OTHER = new Address("other", 1);
  private static final int THOUSANDS = 5_000;
  private static final long MILLISECOND = 1_000_000;

  private final ServerBatchers links = new ServerBatchers();
  private long number;

  @Test
  void aLinkThatIsSeldomUsedKeepsThePaceOfABusyClient() {
    add(ONE, 0);
    takeCalls(0, THOUSANDS).forEach(this::end);
    add(ONE, 10);
    add(OTHER, 20);

    assertThat(takeCalls(20, THOUSANDS)).extracting(it -> it.link().server).containsExactly(OTHER);
    add(OTHER, 30);
    assertThat(takeCalls(30, THOUSANDS)).extracting(it -> it.link().server).containsExactly(ONE);
  }

  @Test
  void gatheringEndsWhenNothingMoreComes() {
    add(ONE, 0);
    takeCalls(0, THOUSANDS);
    add(ONE, 1);

    assertThat(takeCalls(5, THOUSANDS)).isEmpty();
    assertThat(takeCalls(6, THOUSANDS)).hasSize(1);
  }

  @Test
  void aCallerThatHasHadAllItsAnswersDoesNotWaitWithItsNextBatch() {
    add(ONE, 0);
    takeCalls(0, THOUSANDS).forEach(this::end);
    takeCalls(3, 0);
    add(ONE, 4);

    assertThat(takeCalls(4, THOUSANDS)).hasSize(1);
  }

  private List<ServerBatcher.Call> takeCalls(long millis, int outstanding) {
    links.tick(millis * MILLISECOND);
    return links.takeCalls(millis * MILLISECOND, outstanding);
  }

  private void end(ServerBatcher.Call call) {
    new SentCall(call).lose();
    links.heardOf(call);
  }

  private void add(Address server, long millis) {
    var request =
        new Request(
            RequestKind.WRITE, "table", null, ByteString.EMPTY, Change.getDefaultInstance());
    request.number = ++number;
    request.admittedNanos = millis * MILLISECOND;
    request.attempt = new Attempt(request, 1);
    links.laneFor(server, request, request.admittedNanos).add(request.attempt);
  }
}
