package io.refloat.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.cli.run.HeapToucher.Mapping;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapToucherTest {
  private static final List<String> MAP =
      List.of(
          "760000000-7ff800000 rw-p 00000000 00:00 0 ",
          "7ff800000-7ffc19000 rw-p 05ce2000 fe:00 131 /opt/refloat/refloat.aot",
          "806000000-c46000000 ---p 00000000 00:00 0 ",
          "7f34f9b9d000-7f34f9cfd000 rw-p 00000000 00:00 0 ",
          "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0 [vsyscall]");

  @Test
  void theHeapIsTheLargestWritableMemoryOfNoFile() {
    assertThat(HeapToucher.heapIn(MAP, 2560L << 20))
        .contains(new Mapping(0x760000000L, 0x7ff800000L));
  }

  @Test
  void nothingElseIsTakenForAHeapThatIsNotCommitted() {
    assertThat(HeapToucher.heapIn(MAP, 16L << 30)).isEmpty();
  }
}
