package io.refloat.gateway.filter;

import static io.refloat.gateway.calls.CallStatuses.invalid;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.grpc.StatusRuntimeException;
import java.util.HexFormat;
import java.util.Optional;

/** An RE2 pattern over raw bytes, which must match all of them. */
interface ByteRegex {
  boolean matches(ByteString bytes, FilterMeter meter);

  static ByteRegex compile(ByteString pattern, FilterMeter meter) {
    Optional<ByteString> literal = literalOf(pattern);
    return literal.isEmpty()
        ? Automaton.compile(pattern, meter)
        : (bytes, spent) -> {
          spent.compute(Math.min(bytes.size(), literal.get().size()));
          return bytes.equals(literal.get());
        };
  }

  /** The only bytes that a pattern matches, if that is plain. Clients ask for equality this way. */
  static Optional<ByteString> literalOf(ByteString pattern) {
    String text = pattern.toString(ISO_8859_1);
    var literal = new StringBuilder();
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      if ("[](){}.*+?|^$".indexOf(next) >= 0) {
        return Optional.empty();
      } else if (next != '\\') {
        literal.append(next);
      } else if (at + 1 < text.length() && isPunctuation(text.charAt(at + 1))) {
        literal.append(text.charAt(++at));
      } else if (text.startsWith("x", at + 1) && isHexByte(text, at + 2)) {
        literal.append((char) HexFormat.fromHexDigits(text, at + 2, at + 4));
        at += 3;
      } else {
        return Optional.empty();
      }
    }
    return Optional.of(ByteString.copyFrom(literal.toString(), ISO_8859_1));
  }

  private static boolean isPunctuation(char c) {
    return c < 0x80 && !Character.isLetterOrDigit(c);
  }

  private static boolean isHexByte(String text, int at) {
    return at + 1 < text.length()
        && HexFormat.isHexDigit(text.charAt(at))
        && HexFormat.isHexDigit(text.charAt(at + 1));
  }

  /** RE2/J takes time in proportion to the input, but it recurses over the pattern. */
  record Automaton(Pattern pattern, long instructions) implements ByteRegex {
    /** An instruction, its node in the parse tree, and its place in the matcher's two queues. */
    private static final int HEAP_PER_INSTRUCTION = 400;

    static Automaton compile(ByteString source, FilterMeter meter) {
      var screened = new RegexScreen(source.toString(ISO_8859_1));
      meter.allocate(screened.instructions() * HEAP_PER_INSTRUCTION);
      meter.compute(screened.instructions() * HEAP_PER_INSTRUCTION);
      try {
        return new Automaton(Pattern.compile(screened.translated()), screened.instructions());
      } catch (PatternSyntaxException e) {
        throw invalid("not a regular expression: " + e.getMessage());
      } catch (StackOverflowError _) {
        throw tooDeep();
      }
    }

    @Override
    public boolean matches(ByteString bytes, FilterMeter meter) {
      // A match walks the pattern before it reads a byte, and even if there is none.
      meter.compute(instructions);
      try {
        return pattern.matcher(new MeteredText(bytes, instructions, meter)).matches();
      } catch (StackOverflowError _) {
        throw tooDeep();
      }
    }

    private static StatusRuntimeException tooDeep() {
      return invalid("a regular expression is nested too deeply");
    }
  }

  /**
   * Each byte as one character. Reading one is the only place where a long match can be stopped.
   */
  record MeteredText(ByteString bytes, long stepsPerByte, FilterMeter meter)
      implements CharSequence {
    private static final int BYTES_PER_REPORT = 64;

    @Override
    public char charAt(int index) {
      if (index % BYTES_PER_REPORT == 0) {
        meter.compute(stepsPerByte * BYTES_PER_REPORT);
      }
      return (char) Byte.toUnsignedInt(bytes.byteAt(index));
    }

    @Override
    public int length() {
      return bytes.size();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return new MeteredText(bytes.substring(start, end), stepsPerByte, meter);
    }

    @Override
    public String toString() {
      return bytes.toString(ISO_8859_1);
    }
  }
}
