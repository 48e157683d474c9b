package io.refloat.cli.operations;

import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.Steps;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** An operation, as commands print it. */
record OperationView(
    long id,
    String kind,
    String state,
    String description,
    @Nullable String step,
    List<Step> steps,
    boolean committed,
    @Nullable String reason,
    List<Blocker> blockers,
    @Nullable Long parent,
    List<Long> children,
    @Nullable String submitter,
    @Nullable String submitted,
    @Nullable String ended) {

  record Blocker(String resource, long operation, boolean holds) {}

  /** {@code state} is done, current or to_come. */
  record Step(String name, String state, boolean commit) {}

  static OperationView of(Operation operation) {
    return new OperationView(
        operation.getId(),
        operation.getKind(),
        operation.getState().name().toLowerCase(Locale.ROOT),
        operation.getDescription(),
        operation.getStep().isEmpty() ? null : operation.getStep(),
        stepsOf(operation),
        operation.getCommitted(),
        operation.getReason().isEmpty() ? null : operation.getReason(),
        operation.getBlockersList().stream()
            .map(each -> new Blocker(each.getResource(), each.getOperationId(), each.getHolds()))
            .toList(),
        operation.getParentId() == 0 ? null : operation.getParentId(),
        operation.getChildIdsList(),
        operation.getSubmitter().isEmpty() ? null : operation.getSubmitter(),
        time(operation.getSubmittedMicros()),
        time(operation.getEndedMicros()));
  }

  String summary() {
    return "Operation %d (%s): %s".formatted(id, description, state.replace('_', ' '));
  }

  String details() {
    var lines = new ArrayList<>(List.of(summary()));
    add(lines, "step", step);
    for (int i = 0; i < steps.size(); i++) {
      add(lines, i == 0 ? "plan" : "", describe(steps.get(i)));
    }
    add(lines, "committed", committed && ended == null ? "yes, so it only goes forward" : null);
    add(lines, "reason", reason);
    for (Blocker blocker : blockers) {
      String how = blocker.holds() ? "held by" : "asked for earlier by";
      add(
          lines,
          "waits for",
          blocker.resource() + ", " + how + " operation " + blocker.operation());
    }
    add(lines, "part of", parent);
    add(lines, "children", children.isEmpty() ? null : children);
    add(lines, "submitted", submitted);
    add(lines, "by", submitter);
    add(lines, "ended", ended);
    return String.join("\n", lines);
  }

  private static List<Step> stepsOf(Operation operation) {
    Steps plan = operation.getSteps();
    int current = operation.getState() == Operation.State.QUEUED ? -1 : plan.getCurrent();
    var steps = new ArrayList<Step>();
    for (int i = 0; i < plan.getNamesCount(); i++) {
      String state = i < current ? "done" : i == current ? "current" : "to_come";
      steps.add(new Step(plan.getNames(i), state, i == plan.getCommit()));
    }
    return steps;
  }

  private static String describe(Step step) {
    String mark =
        switch (step.state()) {
          case "done" -> "[x] ";
          case "current" -> "[>] ";
          default -> "[ ] ";
        };
    return mark + step.name() + (step.commit() ? " (the commit point)" : "");
  }

  private static void add(List<String> lines, String label, @Nullable Object value) {
    if (value != null) {
      lines.add("  %-10s %s".formatted(label, value));
    }
  }

  private static @Nullable String time(long micros) {
    return micros == 0 ? null : Instant.EPOCH.plus(micros / 1_000, ChronoUnit.MILLIS).toString();
  }
}
