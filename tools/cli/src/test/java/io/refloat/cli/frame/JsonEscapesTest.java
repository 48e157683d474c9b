package io.refloat.cli.frame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JsonEscapesTest {
  /** ESC and CSI each begin a command to a terminal. */
  @Test
  @KnownBug(id = "GT8", failsWith = "[127, 155]")
  void noControlCharacterOfAnAttributeIsPrintedAsItIs() {
    var printed = new ByteArrayOutputStream();
    var stream = new PrintStream(printed, true, UTF_8);
    var output = new Output(stream, stream, false);
    output.useJson();

    output.result(Map.of("owner", "\033\177\233"), () -> "");

    assertThat(
            printed.toString(UTF_8).chars().filter(it -> it != '\n' && Character.isISOControl(it)))
        .isEmpty();
  }
}
