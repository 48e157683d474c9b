package io.refloat.gateway.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteRegexTest {
  private final CountingMeter meter = new CountingMeter();

  private boolean matches(String pattern, String text) {
    return ByteRegex.compile(ByteString.copyFrom(pattern, ISO_8859_1), meter)
        .matches(ByteString.copyFrom(text, ISO_8859_1), meter);
  }

  @Test
  void aPatternMatchesAllOfTheRawBytes() {
    assertThat(matches("b", "abc")).isFalse();
    assertThat(matches("b+", "abc")).isFalse();
    assertThat(matches("a.c", "a\nc")).isFalse();
    assertThat(matches("a\\Cc", "a\nc")).isTrue();
    assertThat(matches("\\\\C+", "\\CC")).isTrue();
    assertThat(matches("\\Q\\C\\E+", "\\C")).isTrue();
    assertThat(matches("..", "\303\251")).isTrue();
    assertThat(matches("\377[\\x80-\\xfe]\\x00", "\377\200\0")).isTrue();
    assertThat(matches("\377\\.\\x00", "\377.\0")).isTrue();
    assertThat(
            matches(
                "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}",
                "0".repeat(8) + "-0000".repeat(4) + "0".repeat(8)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "((a{1000}){1000}){1000}",
        "a{1000}(?i){1000}(?i){1000}",
        "a{1000}\\Q\\E{1000}",
        "[!-[:alpha:](a{1000}){1000}]",
        "(?i)\\x{1c80}",
        "(\\pL{1000}){30}"
      })
  void whatWouldFillTheHeapOrNeverEndIsRefused(String pattern) {
    assertThatThrownBy(() -> matches(pattern, "a"))
        .isInstanceOf(StatusRuntimeException.class)
        .hasMessageStartingWith("INVALID_ARGUMENT");
  }

  @Test
  void foldingTheCaseOfAnyCharacterThatCanBeWrittenEnds() {
    assertThat(matches("(?i)[\\0-\\777]\\pL[^\\pN]\\W", "aaa ")).isTrue();
  }

  @Test
  void noProgramIsLargerThanItsEstimate() {
    var random = new Random(4);
    List<String> tokens =
        List.of(
            "a",
            "b",
            "(",
            "(",
            ")",
            ")",
            ")",
            "(?:",
            "(?i)",
            "|",
            "*",
            "+",
            "?",
            "{7}",
            "{3,9}",
            "{5,}",
            "{0}",
            "{,4}",
            "{07}",
            "[",
            "]",
            "[^",
            "-",
            "[:alpha:]",
            "\\Q",
            "\\E",
            "\\",
            "\\pL",
            "\\x{41}",
            "\\C",
            "^",
            ".");
    int compiled = 0;
    for (int round = 0; round < 300_000; round++) {
      var pattern = new StringBuilder();
      random
          .ints(random.nextInt(1, 12), 0, tokens.size())
          .forEach(i -> pattern.append(tokens.get(i)));
      try {
        var screened = new RegexScreen(pattern.toString());
        int size = Pattern.compile(screened.translated()).programSize();
        assertThat(screened.instructions()).as("%s", pattern).isGreaterThanOrEqualTo(size);
        compiled++;
      } catch (PatternSyntaxException | StatusRuntimeException _) {
        // Most random patterns are not valid.
      }
    }
    assertThat(compiled).isGreaterThan(20_000);
  }

  @Test
  void aLongMatchReportsItsWorkAsItGoes() {
    assertThat(matches("(a|b){0,100}a*", "a".repeat(10_000))).isTrue();

    assertThat(meter.steps).isGreaterThan(100 * 10_000);
  }

  @Test
  void aMatchOfNoBytesPaysForWalkingThePattern() {
    ByteRegex regex = ByteRegex.compile(ByteString.copyFromUtf8("(?:a?a?){100}"), meter);
    var matching = new CountingMeter();

    assertThat(regex.matches(ByteString.EMPTY, matching)).isTrue();

    assertThat(matching.steps).isGreaterThan(200);
  }

  @Test
  void alternativesThatDifferInCaseMatchWhatTheJdkSaysTheyDo() {
    var random = new Random(5);
    String[] tokens =
        "Y y e (?:Y|y) (?i) [Yy] (?i:y) (?i:e) Y{2} [Yy]{2} | | | ( (?: ) ) * ? [|] \\|"
            .split(" ", -1);
    List<String> texts =
        List.of("", "Y", "y", "e", "E", "|", "YY", "Yy", "yY", "yy", "Ye", "ye", "eY", "ey", "yye");
    int compared = 0;
    for (int round = 0; round < 100_000; round++) {
      var pattern = new StringBuilder();
      random.ints(random.nextInt(3, 9), 0, tokens.length).forEach(i -> pattern.append(tokens[i]));
      try {
        var expected = java.util.regex.Pattern.compile(pattern.toString());
        ByteRegex regex = ByteRegex.compile(ByteString.copyFromUtf8(pattern.toString()), meter);
        for (String text : texts) {
          assertThat(regex.matches(ByteString.copyFromUtf8(text), meter))
              .as("%s on %s", pattern, text)
              .isEqualTo(expected.matcher(text).matches());
        }
        compared++;
      } catch (java.util.regex.PatternSyntaxException | StatusRuntimeException _) {
        // Many random patterns are not valid.
      }
    }
    assertThat(compared).isGreaterThan(5_000);
  }

  @Test
  void aListOfThousandsOfKeysIsStillAPattern() {
    String keys = IntStream.range(0, 4_000).mapToObj("key-%06d"::formatted).collect(joining("|"));

    assertThat(matches(keys, "key-003999")).isTrue();
    assertThat(matches(keys, "key-004000")).isFalse();
    assertThat(new RegexScreen(keys).translated())
        .as("a plain list, which is quick")
        .isEqualTo(keys);
    assertThat(matches(keys + "|[Kk]ey", "key")).isTrue();
    assertThatThrownBy(() -> matches("a|*", "a")).hasMessageStartingWith("INVALID_ARGUMENT");
    assertThatThrownBy(() -> matches("[a]|*", "a")).hasMessageStartingWith("INVALID_ARGUMENT");
  }
}
