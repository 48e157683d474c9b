package io.refloat.cli.frame;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EscapesTest {
  @Test
  void anyBytesSurviveBeingPrintedAndReadBack() {
    var random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      var bytes = new byte[random.nextInt(6)];
      random.nextBytes(bytes);
      String printed = Escapes.escape(ByteString.copyFrom(bytes));

      assertThat(printed).doesNotContain("\t", "\n", "\r");
      assertThat(Escapes.unescape(new String(printed.getBytes(UTF_8), ISO_8859_1)).toByteArray())
          .isEqualTo(bytes);
    }
  }

  @Test
  void textStandsForItself() {
    assertThat(Escapes.escape(ByteString.copyFromUtf8("naïve 水位 🌊"))).isEqualTo("naïve 水位 🌊");
  }

  @Test
  void theReplacementCharacterIsSpeltOutSinceNoArgumentMayHaveIt() {
    assertThat(Escapes.escape(ByteString.copyFromUtf8(Character.toString(0xFFFD))))
        .isEqualTo("\\xef\\xbf\\xbd");
  }

  @Test
  void controlCharactersBeyondAsciiDoNotReachTheTerminal() {
    assertThat(Escapes.escape(ByteString.copyFromUtf8("é\u0080\u009b2J\u009f")))
        .isEqualTo("é\\xc2\\x80\\xc2\\x9b2J\\xc2\\x9f");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\", "a\\q", "\\x", "\\x4", "\\xzz"})
  void aBackslashThatBeginsNothingIsAnError(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Escapes.unescape(text));
  }
}
