package io.refloat.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.refloat.protocol.Address;
import io.refloat.server.maintenance.FlushThresholds;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerSettingsTest {
  private static final Address ADDRESS = new Address("host", 1);
  private static final ServerSettings SETTINGS =
      ServerSettings.of(new ServerIdentity("a", "rack", ADDRESS), List.of(ADDRESS))
          .withHeap(1 << 30);

  @Test
  void aFlushThresholdThatTheHeapCannotHoldIsRefused() {
    var tooHigh = new FlushThresholds(1 << 30, 1 << 30, 1 << 30, Duration.ofHours(1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SETTINGS.withFlush(tooHigh))
        .withMessageContaining("heap of 1024 MiB");
    assertThat(SETTINGS.withHeap(2L << 30).withFlush(tooHigh).flush()).isEqualTo(tooHigh);
  }

  @Test
  void theCacheOfALargeHeapBorrowsFromIdleMemoryTablesUpToAThird() {
    var large = SETTINGS.withHeap(4L << 30);
    var small = large.withHeap(256 << 20);

    assertThat(large.blockCacheBytes(100)).isEqualTo(large.blockCacheBytes(0) + 100);
    assertThat(large.blockCacheBytes(large.flush().memoryBytes())).isEqualTo((4L << 30) / 3);
    assertThat(small.blockCacheBytes(small.flush().memoryBytes()))
        .isEqualTo(small.blockCacheBytes(0));
  }
}
