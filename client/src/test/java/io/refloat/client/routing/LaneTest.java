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
  @Test
  void aRequestThatIsTriedAgainLeavesAheadOfThoseThatCameAfterIt() {
    var lane = new Lane(new Lane.Key(new Address("server", 1), Kind.GET, false));
    LongStream.range(100, 1_000).forEach(number -> lane.add(attempt(number)));
    lane.add(attempt(7));

    assertThat(lane.takeBatch(0)).extracting(it -> it.request.number).startsWith(7L, 100L, 101L);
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

  private static List<List<Attempt>> takeAll(Lane lane) {
    return Stream.generate(() -> lane.takeBatch(0)).takeWhile(batch -> !batch.isEmpty()).toList();
  }

  private static Attempt attempt(long number) {
    var request = new Request(Kind.GET, "table", ByteString.EMPTY, Get.getDefaultInstance());
    request.number = number;
    request.attempt = new Attempt(request, 1);
    return request.attempt;
  }
}
