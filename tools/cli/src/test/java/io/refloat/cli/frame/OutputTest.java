package io.refloat.cli.frame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.OutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class OutputTest {
  @Test
  void aCommandWhoseResultCannotBePrintedSaysThatItTookEffect() {
    var closed = new PrintStream(OutputStream.nullOutputStream(), false, UTF_8);
    closed.close();
    var output = new Output(closed, closed, false);
    output.result(1, () -> "1");

    assertThatThrownBy(output::success).hasMessageContaining("has taken effect");
  }
}
