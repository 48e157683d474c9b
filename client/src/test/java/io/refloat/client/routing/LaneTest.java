package io.refloat.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.Address;
import io.refloat.protocol.data.Get;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LaneTest {
  private static final Pace UNHURRIED = new Pace(0);
  private static final Pace CROWDED = new Pace(100_000);
  private static final long MILLISECOND = 1_000_000;

  @Test
  void aRequestThatIsTriedAgainLeavesAheadOfThoseThatCameAfterIt() {
    var lane = new Lane(new Lane.Key(new Address("server", 1), Kind.GET, false));
    LongStream.range(100, 1_000).forEach(number -> lane.add(attempt(number)));
    lane.add(attempt(7));

    assertThat(lane.takeBatch(0, UNHURRIED))
        .extracting(it -> it.request.number)
        .startsWith(7L, 100L, 101L);
  }

  @Test
  void fewerCallsGoToAServerThatIsBehind() {
    var lane = new Lane(new Lane.Key(new Address("server", 1), Kind.SCAN, false));
    LongStream.range(0, 1_000).forEach(number -> lane.add(attempt(number)));

    List<List<Attempt>> first = takeAll(lane);
    first.forEach(batch -> lane.callEnded(batch, true));

    assertThat(first).hasSize(64);
    assertThat(takeAll(lane)).hasSize(2);
  }

  @Test
  void whatComesDuringACallGathersUntilThePaceAllowsAnother() {
    var lane = new Lane(new Lane.Key(new Address("server", 1), Kind.GET, false));
    lane.add(attempt(1));
    List<Attempt> first = lane.takeBatch(0, CROWDED);
    lane.add(attempt(2));
    lane.callEnded(first, false);
    lane.add(attempt(3));

    assertThat(first).hasSize(1);
    assertThat(lane.takeBatch(9 * MILLISECOND, CROWDED)).isEmpty();
    assertThat(lane.takeBatch(10 * MILLISECOND, CROWDED)).hasSize(2);
  }

  @Test
  void aLoneCallerNeverWaits() {
    var lane = new Lane(new Lane.Key(new Address("server", 1), Kind.GET, false));
    for (int number = 0; number < 3; number++) {
      lane.add(attempt(number));
      List<Attempt> batch = lane.takeBatch(0, CROWDED);
      assertThat(batch).hasSize(1);
      lane.callEnded(batch, false);
    }
  }

  @Test
  void aLargeBatchDoesNotWaitForThePace() {
    var lane = new Lane(new Lane.Key(new Address("server", 1), Kind.GET, false));
    lane.add(attempt(0));
    lane.takeBatch(0, CROWDED);
    LongStream.rangeClosed(1, 200).forEach(number -> lane.add(attempt(number)));

    assertThat(lane.takeBatch(0, CROWDED)).hasSize(200);
  }

  private static List<List<Attempt>> takeAll(Lane lane) {
    return Stream.generate(() -> lane.takeBatch(0, UNHURRIED))
        .takeWhile(batch -> !batch.isEmpty())
        .toList();
  }

  private static Attempt attempt(long number) {
    var request = new Request(Kind.GET, "table", ByteString.EMPTY, Get.getDefaultInstance());
    request.number = number;
    request.attempt = new Attempt(request, 1);
    return request.attempt;
  }
}
