package io.refloat.gateway.reverse;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.refloat.client.routing.RequestFailure.Reason;
import java.nio.channels.ClosedChannelException;
import org.junit.jupiter.api.Test;

class BigtableTransportTest {
  private static final Status UNKNOWN = Status.UNKNOWN.withDescription("channel closed");

  @Test
  void aConnectionThatClosesUnderACallLeavesItInDoubt() {
    var failure = BigtableTransport.failureOf(UNKNOWN.withCause(new ClosedChannelException()));

    assertThat(failure.reason()).isEqualTo(Reason.TIMED_OUT);
    assertThat(failure.mayHaveApplied()).isTrue();
  }

  @Test
  void theSameErrorFromAGatewayIsReported() {
    assertThat(BigtableTransport.failureOf(UNKNOWN).reason()).isEqualTo(Reason.INVALID);
  }
}
