package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FamilyTest {
  @Test
  void anAgeThatWouldBeStoredAsNoLimitIsRefused() {
    assertThatThrownBy(() -> Family.named("f").withMaxAge(Duration.ofNanos(999)))
        .hasMessageContaining("microsecond");
  }
}
