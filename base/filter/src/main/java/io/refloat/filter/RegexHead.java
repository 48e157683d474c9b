package io.refloat.filter;

import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The start of a pattern, for as long as each part of it is a certain byte or any one byte. It
 * stops at whatever it does not know, so it may say too little about the matches but never too
 * much.
 */
final class RegexHead {
  private static final Pattern OPENING = Pattern.compile("(?:\\(\\?-?s\\))*+(\\^|\\\\A)?");
  private static final Pattern ANY_BYTE =
      Pattern.compile("\\.|\\\\[CdDwWsS]|\\[\\^?+[^\\[\\]\\\\]++]");
  private static final Pattern ESCAPED_BYTE =
      Pattern.compile("\\\\(?:x(\\p{XDigit}{2})|[\\p{ASCII}&&\\P{Alnum}])");
  private static final Pattern COUNT = Pattern.compile("\\{([1-9]\\d{0,2})}");

  /** A repeat reaches back over flags and over an empty quotation. */
  private static final Pattern MAY_REPEAT =
      Pattern.compile("[*+?{]|\\(\\?[a-zA-Z-]*+\\)|\\\\Q\\\\E");

  /** Counts would otherwise make a mask that is hundreds of times as long as its pattern. */
  private static final int LONGEST_COUNTED = 4 << 10;

  private final String pattern;
  private final ByteArrayOutputStream template = new ByteArrayOutputStream();
  private final ByteArrayOutputStream mask = new ByteArrayOutputStream();
  private final boolean anchored;
  private boolean plain = true;
  private int at;

  /** Bytes that stand for themselves, or with {@code fixed} false for any, and where they end. */
  private record Part(String bytes, boolean fixed, int end) {}

  RegexHead(String pattern) {
    this.pattern = pattern;
    Matcher opening = from(0, OPENING);
    anchored = opening.lookingAt() && opening.group(1) != null;
    at = opening.end();
    for (Optional<Part> next = nextPart(); next.isPresent(); next = nextPart()) {
      Part part = next.get();
      part.bytes.chars().forEach(template::write);
      part.bytes.chars().forEach(_ -> mask.write(part.fixed ? KeyMask.FIXED : KeyMask.FREE));
      plain &= part.fixed;
      at = part.end;
    }
  }

  /** Whether a match can only begin with the first byte. */
  boolean isAnchored() {
    return anchored;
  }

  /** Every match of the pattern's first alternative fits it. */
  KeyMask mask() {
    return new KeyMask(template.toByteArray(), mask.toByteArray());
  }

  /** The only bytes that the pattern matches, if that is plain. */
  Optional<byte[]> literal() {
    return plain && at == pattern.length() ? Optional.of(template.toByteArray()) : Optional.empty();
  }

  private Optional<Part> nextPart() {
    return nextOperand().map(this::counted).filter(part -> !from(part.end, MAY_REPEAT).lookingAt());
  }

  private Optional<Part> nextOperand() {
    if (at == pattern.length()) {
      return Optional.empty();
    }
    if ("\\[](){}.*+?|^$".indexOf(pattern.charAt(at)) < 0) {
      return Optional.of(new Part(pattern.substring(at, at + 1), true, at + 1));
    }
    Matcher any = from(at, ANY_BYTE);
    if (any.lookingAt()) {
      return Optional.of(new Part("\0", false, any.end()));
    }
    Matcher escaped = from(at, ESCAPED_BYTE);
    if (escaped.lookingAt()) {
      int value =
          escaped.group(1) == null
              ? pattern.charAt(at + 1)
              : HexFormat.fromHexDigits(escaped.group(1));
      return Optional.of(new Part(Character.toString(value), true, escaped.end()));
    }
    int quoteEnd = pattern.startsWith("\\Q", at) ? pattern.indexOf("\\E", at + 2) : -1;
    return quoteEnd > at + 2
        ? Optional.of(new Part(pattern.substring(at + 2, quoteEnd), true, quoteEnd + 2))
        : Optional.empty();
  }

  private Part counted(Part part) {
    Matcher count = from(part.end, COUNT);
    return part.bytes.length() == 1 && mask.size() < LONGEST_COUNTED && count.lookingAt()
        ? new Part(part.bytes.repeat(Integer.parseInt(count.group(1))), part.fixed, count.end())
        : part;
  }

  private Matcher from(int start, Pattern token) {
    return token.matcher(pattern).region(start, pattern.length());
  }
}
