package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.internal.PlatformDependent;
import org.junit.jupiter.api.Test;

class BufferSharesTest {
  private static final long SHIPPED_LIMIT = 600 << 20;

  @Test
  void clientsWhoFillEveryShareLeaveTheLogThreeCopiesOfTwoOfTheLargestChanges() {
    long inbound =
        BufferShares.INBOUND + BufferShares.INBOUND / ConnectionLimit.BUFFER_BYTES_PER_SPARE;
    double taken =
        (double) (inbound + BufferShares.UNSENT_TO_CLIENTS) / PlatformDependent.maxDirectMemory();

    assertThat((1 - taken) * SHIPPED_LIMIT).isGreaterThan(3.0 * 2 * Limits.MAX_CHANGE_BYTES);
  }
}
