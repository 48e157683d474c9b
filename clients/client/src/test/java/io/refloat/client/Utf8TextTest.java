package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class Utf8TextTest {
  @Test
  void aStringThatWasCutWithinACharacterDoesNotBecomeAnotherKey() {
    String whole = "tide🌊";
    String cut = whole.substring(0, 5);

    assertThat(RowChange.of(whole).row().toStringUtf8()).isEqualTo(whole);
    assertThatThrownBy(() -> RowChange.of(cut)).hasMessageContaining("UTF-8");
    assertThatThrownBy(() -> RowChange.of("r").put("f", cut, "v")).hasMessageContaining("UTF-8");
    assertThatThrownBy(() -> OperationRequest.dropTable("t").withToken(cut))
        .hasMessageContaining("UTF-8");
    assertThatThrownBy(() -> Scan.prefix(cut)).hasMessageContaining("UTF-8");
  }
}
