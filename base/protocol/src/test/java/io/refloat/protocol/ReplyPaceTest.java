package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.refloat.knownbug.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReplyPaceTest {
  private long nanos;
  private final ReplyPace pace = new ReplyPace(() -> nanos);
  private final EmbeddedChannel connection = new EmbeddedChannel(pace);

  @Test
  void aSlowLinkKeepsItThoughItsSocketTakesBursts() {
    for (int burst = 0; burst < 10; burst++) {
      sendAndWait(1 << 20, 3);
      assertThat(pace.isKept()).isTrue();
    }
  }

  @Test
  @KnownBug(id = "CN9", failsWith = "its reply is spared")
  void soDoesASteadyLinkOfOneAndAHalfMegabits() {
    for (int burst = 0; burst < 50; burst++) {
      sendAndWait(1_500_000 / 8, 1);
      assertThat(pace.isKept()).as("its reply is spared").isTrue();
    }
  }

  @Test
  void aCallerWhoDripsDoesNotHoweverMuchItsBuffersTook() {
    sendAndWait(8 << 20, 1);
    for (int drip = 0; drip < 4; drip++) {
      sendAndWait(16 << 10, 1);
    }

    assertThat(pace.isKept()).isFalse();
  }

  private void sendAndWait(int bytes, int seconds) {
    connection.writeOutbound(Unpooled.wrappedBuffer(new byte[bytes]));
    connection.releaseOutbound();
    nanos += Duration.ofSeconds(seconds).toNanos();
  }
}
