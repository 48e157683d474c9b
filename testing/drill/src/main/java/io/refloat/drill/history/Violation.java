package io.refloat.drill.history;

import java.util.List;

/** A broken promise, with the few recorded calls that show it. */
public record Violation(Promise promise, String summary, List<String> evidence) {
  public Violation {
    evidence = List.copyOf(evidence);
  }

  /** A violation whose evidence is the text of each distinct item. */
  public static Violation of(Promise promise, String summary, List<?> evidence) {
    return new Violation(
        promise, summary, evidence.stream().map(Object::toString).distinct().toList());
  }

  @Override
  public String toString() {
    var text = new StringBuilder(promise + ": " + summary);
    evidence.forEach(line -> text.append("\n    ").append(line));
    return text.toString();
  }
}
