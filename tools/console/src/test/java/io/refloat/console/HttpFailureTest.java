package io.refloat.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.refloat.knownbug.KnownBug;
import org.junit.jupiter.api.Test;

class HttpFailureTest {
  @Test
  @KnownBug(id = "WB4", failsWith = "cannot answer")
  void aNameThatIsTakenIsNotBlamedOnTheCoordinator() {
    Status taken = Status.ALREADY_EXISTS.withDescription("snapshot 's' already exists");

    assertThat(HttpFailure.ofCall(taken.asRuntimeException()).getMessage())
        .isEqualTo(taken.getDescription());
  }
}
