package io.refloat.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Vector;
import org.junit.jupiter.api.Test;
import site.ycsb.Status;

class RefloatBindingTest {
  @Test
  @SuppressWarnings("JdkObsolete") // YCSB's own signature
  void anInvalidRequestIsCountedAndEndsNoThread() {
    var binding = new RefloatBinding();

    assertThat(
            List.of(
                binding.update("t", "", Map.of()),
                binding.delete("t", ""),
                binding.scan("t", "a", -1, null, new Vector<>())))
        .extracting(Status::getName)
        .containsOnly("ERROR_INVALID");
  }
}
