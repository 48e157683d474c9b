package io.refloat.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.SteppedTime;
import io.refloat.protocol.revocation.RevokedNames;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HeardRevocationsTest {
  private final SteppedTime time = new SteppedTime(Duration.ofSeconds(1));
  private final HeardRevocations origin = new HeardRevocations(time);
  private final HeardRevocations near = new HeardRevocations(time);
  private final HeardRevocations far = new HeardRevocations(time);

  @Test
  void aNameIsPassedOnWhileAnyListHasItAndLapsesAfterwards() {
    for (int second = 0; second < 3 * HeardRevocations.LASTS.toSeconds(); second += 2) {
      exchangeSlowly(Set.of("alice"));
      assertThat(far.contains("alice")).isTrue();
    }

    for (int second = 0; second < HeardRevocations.LASTS.toSeconds(); second += 2) {
      exchangeSlowly(Set.of());
    }

    assertThat(far.besides(Set.of()).getLastsMillisMap()).isEmpty();
    assertThat(origin.contains("alice")).isFalse();
  }

  private void exchangeSlowly(Set<String> listedAtOrigin) {
    near.hear(origin.besides(listedAtOrigin));
    RevokedNames fromNear = near.besides(Set.of());
    time.step();
    far.hear(fromNear);
    origin.hear(fromNear);
    RevokedNames fromFar = far.besides(Set.of());
    time.step();
    near.hear(fromFar);
  }
}
