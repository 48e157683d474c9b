package io.refloat.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.Address;
import io.refloat.protocol.data.Get;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LaneTest {
  @Test
  void aRequestThatIsTriedAgainLeavesAheadOfThoseThatCameAfterIt() {
    var lane = new Lane(new Lane.Key(new Address("server", 1), Kind.GET));
    LongStream.range(100, 1_000).forEach(number -> lane.add(attempt(number)));
    lane.add(attempt(7));

    assertThat(lane.takeBatch(0)).extracting(it -> it.request.number).startsWith(7L, 100L, 101L);
  }

  private static Attempt attempt(long number) {
    var request = new Request(Kind.GET, "table", ByteString.EMPTY, Get.getDefaultInstance());
    request.number = number;
    request.attempt = new Attempt(request, 1);
    return request.attempt;
  }
}
