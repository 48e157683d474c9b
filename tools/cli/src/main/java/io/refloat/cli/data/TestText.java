package io.refloat.cli.data;

import static io.refloat.cli.frame.Escapes.argument;

import com.google.common.collect.Lists;
import io.refloat.client.ColumnTest;
import java.util.List;

/** A test of a column as three arguments, such as {@code m:cpu '>' 0.9}. */
final class TestText {
  static final String LABEL = "F:Q OP VALUE";
  static final String OPERATORS = "OP is one of = != < <= > >=, on bytes";

  private TestText() {}

  /** Takes the arguments of any number of them. */
  static List<ColumnTest> parse(List<String> arguments, boolean orMissing) {
    if (orMissing && arguments.isEmpty()) {
      throw new IllegalArgumentException("--or-missing needs a test of a column");
    }
    return Lists.partition(arguments, 3).stream()
        .map(TestText::parseOne)
        .map(it -> orMissing ? it.orMissing() : it)
        .toList();
  }

  private static ColumnTest parseOne(List<String> words) {
    ColumnName name = ColumnName.parse(words.getFirst());
    ColumnTest.Comparison comparison =
        switch (words.get(1)) {
          case "=" -> ColumnTest.Comparison.EQUAL;
          case "!=" -> ColumnTest.Comparison.NOT_EQUAL;
          case "<" -> ColumnTest.Comparison.LESS;
          case "<=" -> ColumnTest.Comparison.LESS_OR_EQUAL;
          case ">" -> ColumnTest.Comparison.GREATER;
          case ">=" -> ColumnTest.Comparison.GREATER_OR_EQUAL;
          default -> throw new IllegalArgumentException(OPERATORS + ", not '" + words.get(1) + "'");
        };
    return ColumnTest.of(
        name.family(), name.requireQualifier(), comparison, argument(words.getLast()));
  }
}
