package io.refloat.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteRegexTest {
  private static final long LIMIT = 60_000;

  private final StepCounter meter = new StepCounter();

  private static final class StepCounter implements FilterMeter {
    long steps;

    @Override
    public void compute(long more) {
      steps += more;
    }

    @Override
    public void allocate(long bytes) {}
  }

  private boolean matches(String pattern, String text) {
    return compile(pattern, false).matches(bytes(text), meter);
  }

  private ByteRegex compile(String pattern, boolean anywhere) {
    return ByteRegex.compile(pattern.getBytes(ISO_8859_1), anywhere, LIMIT, meter);
  }

  private static ByteBuffer bytes(String text) {
    return ByteBuffer.wrap(text.getBytes(ISO_8859_1));
  }

  @Test
  void anExactRepeatCountsAsItsCopies() {
    assertThat(new RegexScreen("a{1000}".repeat(9), 10_000).instructions()).isLessThan(9_100);
  }

  @Test
  void aPatternMatchesAllOfTheRawBytes() {
    assertThat(matches("b", "abc")).isFalse();
    assertThat(matches("b+", "abc")).isFalse();
    assertThat(matches("a.c", "a\nc")).isTrue();
    assertThat(matches("(?-s)a.c", "a\nc")).isFalse();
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
    assertThatThrownBy(() -> matches(pattern, "a")).isInstanceOf(InvalidFilterException.class);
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
        var screened = new RegexScreen(pattern.toString(), LIMIT);
        int size = Pattern.compile(screened.translated()).programSize();
        assertThat(screened.instructions()).as("%s", pattern).isGreaterThanOrEqualTo(size);
        compiled++;
      } catch (PatternSyntaxException | InvalidFilterException _) {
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
    ByteRegex regex = compile("(?:a?a?){100}", false);
    var matching = new StepCounter();

    assertThat(regex.matches(bytes(""), matching)).isTrue();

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
        ByteRegex regex = compile(pattern.toString(), false);
        for (String text : texts) {
          assertThat(regex.matches(bytes(text), meter))
              .as("%s on %s", pattern, text)
              .isEqualTo(expected.matcher(text).matches());
        }
        compared++;
      } catch (java.util.regex.PatternSyntaxException | InvalidFilterException _) {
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
    assertThat(new RegexScreen(keys, LIMIT).translated())
        .as("a plain list, which is quick")
        .isEqualTo(keys);
    assertThat(matches(keys + "|[Kk]ey", "key")).isTrue();
    assertThatThrownBy(() -> matches("a|*", "a")).isInstanceOf(InvalidFilterException.class);
    assertThatThrownBy(() -> matches("[a]|*", "a")).isInstanceOf(InvalidFilterException.class);
  }

  @Test
  void aReaderCanSeekByTheStartOfAPattern() {
    byte[] key = "cpu#123#host9".getBytes(ISO_8859_1);

    assertThat(compile("(?s)^cpu#.{3}\\Q#host7\\E.*", true).head().firstFrom(key))
        .asString(ISO_8859_1)
        .isEqualTo("cpu#124#host7");
    assertThat(compile("disk[0-9](a|b)", false).head().firstFrom(key))
        .asString(ISO_8859_1)
        .isEqualTo("disk\0");
    assertThat(compile("disk", true).head().firstFrom(key)).isEqualTo(key);
  }

  @Test
  void noShortCutChangesWhatAPatternMatches() {
    var random = new Random(6);
    String[] tokens =
        "a a a b b . . ^ $ \\A (?s) (?-s) (?m) (?i) | ( ) * + ? {2} {0} {1,2} {02} [ab] [^a] [ ] \\Q \\E \\x61 \\. \\w \\n"
            .split(" ", -1);
    int matched = 0;
    for (int round = 0; round < 60_000; round++) {
      String pattern =
          random
              .ints(random.nextInt(1, 7), 0, tokens.length)
              .mapToObj(i -> tokens[i])
              .collect(joining());
      boolean anywhere = random.nextBoolean();
      try {
        Pattern plain =
            Pattern.compile(new RegexScreen(pattern, LIMIT).translated(), Pattern.DOTALL);
        ByteRegex regex = compile(pattern, anywhere);
        for (int i = 0; i < 12; i++) {
          String text =
              random
                  .ints(random.nextInt(5), 0, 8)
                  .mapToObj(at -> "aaabbA.\n".substring(at, at + 1))
                  .collect(joining());
          boolean expected = anywhere ? plain.matcher(text).find() : plain.matches(text);
          assertThat(regex.head().fits(bytes(text).array()) && regex.matches(bytes(text), meter))
              .as("%s on %s", pattern, text)
              .isEqualTo(expected);
          matched += expected && regex.head().length() > 0 ? 1 : 0;
        }
      } catch (PatternSyntaxException | InvalidFilterException _) {
        // Many random patterns are not valid.
      }
    }
    assertThat(matched).isGreaterThan(2_000);
  }
}
