package io.refloat.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.nio.ByteBuffer;
import java.util.Optional;

/** An RE2 pattern over raw bytes. A dot matches any byte, unless {@code (?-s)} says otherwise. */
public sealed interface ByteRegex {
  /** Looks at the remaining bytes, and leaves the buffer as it is. */
  boolean matches(ByteBuffer bytes, FilterMeter meter);

  /** All that it matches fits this mask. */
  KeyMask head();

  /**
   * Throws {@link InvalidFilterException} if the pattern is malformed or too large.
   *
   * @param anywhere whether a part of the bytes may match, rather than all of them
   * @param maxInstructions about one for each character, once repeats are written out
   */
  static ByteRegex compile(
      byte[] pattern, boolean anywhere, long maxInstructions, FilterMeter meter) {
    String text = new String(pattern, ISO_8859_1);
    meter.compute((long) pattern.length * Automaton.STEPS_TO_READ_A_CHARACTER);
    var head = new RegexHead(text);
    Optional<byte[]> literal = head.literal();
    if (literal.isPresent() && !anywhere) {
      return new Literal(ByteBuffer.wrap(literal.get()), head.mask());
    }
    var screened = new RegexScreen(text, maxInstructions);
    boolean headHolds = !screened.hasOuterAlternatives() && (head.isAnchored() || !anywhere);
    return Automaton.compile(screened, anywhere, headHolds ? head.mask() : KeyMask.ANY, meter);
  }

  /** The only bytes that a pattern matches, if that is plain. Clients ask for equality this way. */
  static Optional<byte[]> literalOf(byte[] pattern) {
    return new RegexHead(new String(pattern, ISO_8859_1)).literal();
  }

  /** What a valid pattern that must match all bytes counts against a limit on instructions. */
  static long instructionsOf(byte[] pattern) {
    return literalOf(pattern).isPresent()
        ? 0
        : new RegexScreen(new String(pattern, ISO_8859_1), Integer.MAX_VALUE).instructions();
  }

  /** No fewer steps than a match takes for each byte. */
  long stepsPerByte();

  /** Equality. */
  record Literal(ByteBuffer expected, KeyMask head) implements ByteRegex {
    @Override
    public boolean matches(ByteBuffer bytes, FilterMeter meter) {
      meter.compute(Math.min(bytes.remaining(), expected.remaining()));
      return bytes.equals(expected);
    }

    @Override
    public long stepsPerByte() {
      return 1;
    }
  }

  /** RE2/J takes time in proportion to the input, but it recurses over the pattern. */
  record Automaton(Pattern pattern, boolean anywhere, long stepsPerByte, KeyMask head)
      implements ByteRegex {
    /** An instruction, its node in the parse tree, and its place in the matcher's two queues. */
    private static final int HEAP_PER_INSTRUCTION = 400;

    private static final int STEPS_TO_READ_A_CHARACTER = 32;

    static Automaton compile(
        RegexScreen screened, boolean anywhere, KeyMask head, FilterMeter meter) {
      meter.allocate(screened.instructions() * HEAP_PER_INSTRUCTION);
      meter.compute(screened.instructions() * HEAP_PER_INSTRUCTION);
      try {
        return new Automaton(
            Pattern.compile(screened.translated(), Pattern.DOTALL),
            anywhere,
            screened.instructions(),
            head);
      } catch (PatternSyntaxException e) {
        throw new InvalidFilterException("not a regular expression: " + e.getMessage());
      } catch (StackOverflowError _) {
        throw tooDeep();
      }
    }

    @Override
    public boolean matches(ByteBuffer bytes, FilterMeter meter) {
      // A match walks the pattern before it reads a byte, and even if there is none.
      meter.compute(stepsPerByte);
      try {
        Matcher matcher = pattern.matcher(new MeteredText(bytes.slice(), stepsPerByte, meter));
        return anywhere ? matcher.find() : matcher.matches();
      } catch (StackOverflowError _) {
        throw tooDeep();
      }
    }

    private static InvalidFilterException tooDeep() {
      return new InvalidFilterException("a regular expression is nested too deeply");
    }
  }
}
