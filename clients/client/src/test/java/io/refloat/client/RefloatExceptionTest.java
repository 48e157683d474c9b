package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import org.junit.jupiter.api.Test;

class RefloatExceptionTest {
  @Test
  void aCallThatAnOlderClusterLacksIsNoInternalError() {
    var told = RefloatException.from(Status.UNIMPLEMENTED.asRuntimeException(), false);

    assertThat(told.code()).isEqualTo(RefloatException.Code.INVALID);
    assertThat(told).hasMessageContaining("Upgrade the cluster first");
  }
}
