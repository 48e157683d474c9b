package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Context;
import io.grpc.Metadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldBytesTest {
  private static final Duration STEP = HeldBytes.DEADLINE.dividedBy(4);

  private final SteppedTime time = new SteppedTime(STEP);
  private final HeldBytes held = new HeldBytes(1 << 20, "too slow", time);
  private final StreamGuard stream =
      (StreamGuard)
          StreamGuard.factoryFor(new Routes(), List.of())
              .newServerStreamTracer("any/Method", new Metadata());
  private final Context call = stream.filterContext(Context.ROOT);

  @Test
  void aMachineThatFloodsLosesItsOwnMessagesAndNotTheOldest() {
    stream.noteMachine("honest");
    held.add(stream, 300 << 10);

    var flood = new ArrayList<Context>();
    for (int i = 0; i < 20; i++) {
      var other =
          (StreamGuard)
              StreamGuard.factoryFor(new Routes(), List.of())
                  .newServerStreamTracer("any/Method", new Metadata());
      flood.add(other.filterContext(Context.ROOT));
      other.noteMachine("greedy");
      held.add(other, 100 << 10);
    }

    assertThat(call.isCancelled()).isFalse();
    assertThat(flood).filteredOn(Context::isCancelled).isEqualTo(flood.subList(0, 13));
  }

  @Test
  void aLargeMessageLastsWhileItGetsOnButSheltersNoneThatDrips() {
    var dripping =
        (StreamGuard)
            StreamGuard.factoryFor(new Routes(), List.of())
                .newServerStreamTracer("any/Method", new Metadata());
    Context drippingCall = dripping.filterContext(Context.ROOT);
    var roomy = new HeldBytes(20 << 20, "too slow", time);

    for (int step = 0; step < 10; step++) {
      roomy.add(stream, 1 << 20);
      roomy.add(dripping, 1);
      time.step();
    }

    assertThat(call.isCancelled()).isFalse();
    assertThat(drippingCall.isCancelled()).isTrue();
    while (time.nanos() <= Limits.LONGEST_TRANSFER.toNanos()) {
      time.step();
    }
    assertThat(call.isCancelled()).isTrue();
  }

  @Test
  void aMessageThatDripsInIsResetSoonAfterTheDeadline() {
    for (int step = 0; step < 5; step++) {
      assertThat(call.isCancelled()).isFalse();
      held.add(stream, 1);
      time.step();
    }

    assertThat(call.isCancelled()).isTrue();
  }

  @Test
  void eachMessageOfALongStreamHasTheWholeTime() {
    for (int message = 0; message < 10; message++) {
      held.add(stream, 1);
      time.step();
      time.step();
      held.remove(stream);
    }

    assertThat(call.isCancelled()).isFalse();
  }
}
