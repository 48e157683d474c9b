package io.refloat.cli.drill;

import com.fasterxml.jackson.databind.JsonNode;
import io.refloat.cli.frame.TextTable;
import java.util.Map;
import java.util.StringJoiner;

/** A drill's result for people to read: a line for each figure, and a table for a list of rows. */
final class FigureText {
  private static final int NAME_COLUMNS = 32;
  private static final int MOST_ROWS = 100;

  private FigureText() {}

  static String of(JsonNode figures) {
    var lines = new StringJoiner("\n");
    for (Map.Entry<String, JsonNode> figure : figures.properties()) {
      String name = words(figure.getKey());
      JsonNode value = figure.getValue();
      if (value.isContainerNode() && !value.isEmpty()) {
        lines.add(name).add(nested(value).indent(2).stripTrailing());
      } else {
        boolean isPlain = value.isValueNode() && !value.isNull();
        String padding = " ".repeat(Math.max(NAME_COLUMNS - name.length(), 2));
        lines.add(name + padding + (isPlain ? value.asText() : "none"));
      }
    }
    return lines.toString();
  }

  private static String nested(JsonNode value) {
    if (value.isObject()) {
      return of(value);
    }
    if (value.size() > MOST_ROWS) {
      return value.size() + " rows, which --json gives";
    }
    if (!value.get(0).isObject()) {
      return String.join("\n", value.valueStream().map(FigureText::cell).toList());
    }
    var table =
        new TextTable(
            value.get(0).propertyStream().map(p -> words(p.getKey())).toArray(String[]::new));
    value.forEach(row -> table.row(row.valueStream().map(FigureText::cell).toArray()));
    return table.toString();
  }

  private static String cell(JsonNode value) {
    return value.isValueNode() ? value.asText() : value.toString();
  }

  private static String words(String snakeCase) {
    return snakeCase.replace('_', ' ');
  }
}
