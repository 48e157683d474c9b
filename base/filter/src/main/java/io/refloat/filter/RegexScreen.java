package io.refloat.filter;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Goes through a pattern before RE2/J does, for what that lacks and RE2 has. It has no limit on a
 * program's size, so twenty characters of nested repeats would fill any heap. It also has no {@code
 * \C}, and no mode for bytes. Mistakes of syntax are left for it to find.
 */
final class RegexScreen {

  /** A Unicode class is one instruction with hundreds of ranges. */
  private static final int UNICODE_CLASS_WEIGHT = 50;

  /** From here on no character is a byte, or has another case. */
  private static final int FIRST_MARK = 0xf0000;

  private static final Pattern REPEAT = Pattern.compile("\\{(\\d++)(?:,(\\d*+))?}");
  private static final Pattern FLAGS = Pattern.compile("\\(\\?[a-zA-Z-]*+\\)");
  private static final Pattern IGNORE_CASE = Pattern.compile("\\(\\?[msU]*+i");
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:\\^?[a-z]++:]");
  private static final Pattern CODE_POINT = Pattern.compile("\\\\x\\{0*+([0-9a-fA-F]*+)}");

  private final String pattern;
  private final long maxInstructions;
  private final StringBuilder translated = new StringBuilder();
  private final Deque<Long> groupStarts = new ArrayDeque<>();
  private int at;
  private long instructions = 3;

  // Where in the translation each later alternative begins, and whether any needs a mark.
  private final List<Integer> alternatives = new ArrayList<>();
  private final Set<Long> groupsWithAlternatives = new HashSet<>();
  private boolean mayIgnoreCase;

  /** The size of what a repeat here would repeat. */
  private long operand;

  RegexScreen(String pattern, long maxInstructions) {
    this.maxInstructions = maxInstructions;
    this.pattern = pattern;
    while (at < pattern.length()) {
      if (pattern.startsWith("\\C", at)) {
        translated.append("(?s:.)");
        at += 2;
        addOperand(1);
      } else {
        int start = at;
        readToken();
        at = Math.min(at, pattern.length());
        translated.append(pattern, start, at);
        if (pattern.charAt(start) == '|') {
          noteAlternative();
        }
        mayIgnoreCase |=
            pattern.charAt(start) == '['
                || IGNORE_CASE.matcher(pattern).region(start, pattern.length()).lookingAt();
      }
      if (instructions > maxInstructions) {
        throw new InvalidFilterException(
            "a regular expression is too large once its repeats are written out: it may have about %d characters then"
                .formatted(maxInstructions));
      }
    }
  }

  /**
   * RE2/J takes a common start out of neighbouring alternatives, and thinks that {@code Y} is the
   * same as {@code [Yy]}, {@code (?i)y} or {@code (?:Y|y)}. Where one of those may occur, each
   * alternative begins with an optional character of its own, which no byte matches.
   */
  String translated() {
    if (!mayIgnoreCase && groupsWithAlternatives.size() < 2) {
      return translated.toString();
    }
    var marked = new StringBuilder();
    int done = 0;
    int mark = FIRST_MARK;
    for (int start : alternatives) {
      marked.append(translated, done, start).append("(?:").appendCodePoint(mark++).append("?)");
      done = start;
    }
    return marked.append(translated, done, translated.length()).toString();
  }

  /** Whether it has a bar outside every group. */
  boolean hasOuterAlternatives() {
    return groupsWithAlternatives.contains(0L);
  }

  /** No fewer than the program will have. */
  long instructions() {
    return instructions;
  }

  /** A repeat here is a mistake, and a mark would hide that. */
  private void noteAlternative() {
    groupsWithAlternatives.add(Objects.requireNonNullElse(groupStarts.peek(), 0L));
    if (at < pattern.length()
        && "*+?".indexOf(pattern.charAt(at)) < 0
        && !here(REPEAT).lookingAt()) {
      alternatives.add(translated.length());
      grow(2);
    }
  }

  private void readToken() {
    Matcher repeat = here(REPEAT);
    Matcher flags = here(FLAGS);
    if (repeat.lookingAt()) {
      // An optional copy takes one more. What is not a valid repeat stands for its own characters.
      long copies = Math.max(count(repeat.group(1)), count(repeat.group(2))) + 1;
      long optional = copies - count(repeat.group(1));
      grow(operand * (copies - 1) + optional + repeat.end() - at);
      at = repeat.end();
    } else if (flags.lookingAt()) {
      at = flags.end();
    } else if (pattern.startsWith("\\Q", at)) {
      int end = pattern.indexOf("\\E", at + 2);
      int after = end < 0 ? pattern.length() : end + 2;
      // If it is empty, a repeat after it belongs to what came before it.
      grow(after - at);
      at = after;
    } else {
      readOperator(pattern.charAt(at));
    }
  }

  private void readOperator(char first) {
    switch (first) {
      case '\\' -> addOperand(readCharacter());
      case '[' -> addOperand(readClass());
      default -> {
        at++;
        switch (first) {
          case '(' -> {
            groupStarts.push(instructions);
            instructions += 2;
          }
          case ')' -> operand = ++instructions - Objects.requireNonNullElse(groupStarts.poll(), 0L);
          case '*', '+', '?', '|' -> grow(2);
          default -> addOperand(1);
        }
      }
    }
  }

  private long readClass() {
    at += pattern.startsWith("[^", at) ? 2 : 1;
    long weight = 1;
    for (int first = at; at < pattern.length() && (at == first || pattern.charAt(at) != ']'); ) {
      Matcher named = here(NAMED_CLASS);
      if (!named.lookingAt()) {
        weight += readCharacter() - 1;
      } else if (pattern.charAt(at - 1) == '-') {
        // Its bracket may end a range, and then the class ends earlier than it seems to.
        throw new InvalidFilterException(
            "in a regular expression's class, a name cannot follow '-'");
      } else {
        at = named.end();
      }
    }
    at++;
    return weight;
  }

  /** Passes one character or escape, and returns its weight. */
  private int readCharacter() {
    Matcher code = here(CODE_POINT);
    if (code.lookingAt()) {
      // Besides, RE2/J never finishes folding the case of some such characters.
      if (code.group(1).length() > 2) {
        throw new InvalidFilterException(
            "a regular expression matches bytes, and " + code.group() + " is none");
      }
      at = code.end();
      return 1;
    }
    boolean unicode = pattern.startsWith("\\p", at) || pattern.startsWith("\\P", at);
    at += pattern.charAt(at) == '\\' ? 2 : 1;
    if (unicode) {
      at = Math.max(pattern.startsWith("{", at) ? pattern.indexOf('}', at) : at, at) + 1;
    }
    return unicode ? UNICODE_CLASS_WEIGHT : 1;
  }

  private void addOperand(long size) {
    instructions += size;
    operand = size;
  }

  private void grow(long more) {
    instructions += more;
    operand += more;
  }

  private Matcher here(Pattern token) {
    return token.matcher(pattern).region(at, pattern.length());
  }

  private long count(@Nullable String digits) {
    if (digits == null || digits.isEmpty()) {
      return 0;
    }
    return digits.length() > 6 ? maxInstructions : Long.parseLong(digits);
  }
}
