package io.refloat.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** No TLS stands behind the gate here, so no handshake ever ends. */
class HandshakeGateTest {
  private final EmbeddedChannel stranger =
      new EmbeddedChannel(new HandshakeGate(new HandshakeBudget()));

  @Test
  void aHandshakeThatIsLongerThanAnyHonestOneIsCutOff() {
    stranger.writeInbound(Unpooled.wrappedBuffer(new byte[HandshakeGate.MOST_BYTES]));
    assertThat(stranger.isOpen()).isTrue();

    stranger.writeInbound(Unpooled.wrappedBuffer(new byte[1]));

    assertThat(stranger.isOpen()).isFalse();
  }

  @Test
  void aStrangerWhoSaysNothingIsCutOff() {
    stranger.advanceTimeBy(10, TimeUnit.SECONDS);
    stranger.runScheduledPendingTasks();

    assertThat(stranger.isOpen()).isFalse();
  }
}
