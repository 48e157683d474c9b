package io.refloat.drill.capacity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CapacityTest {
  @ParameterizedTest
  @ValueSource(ints = {300, 5_000, 7_499, 2_000_000})
  void theSearchEndsJustBelowTheLimitFromEitherSide(int limit) throws InterruptedException {
    assertThat(Capacity.search(5_000, rate -> rate <= limit)).isBetween(limit * 92 / 100, limit);
  }

  @Test
  void aClusterThatHoldsNothingEndsTheSearch() {
    assertThatIllegalStateException().isThrownBy(() -> Capacity.search(5_000, _ -> false));
  }
}
