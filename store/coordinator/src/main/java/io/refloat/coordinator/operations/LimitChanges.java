package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.protocol.tenants.CallerLimit;
import io.refloat.protocol.tenants.CallerLimitEdit;
import io.refloat.protocol.tenants.SpaceLimit;
import io.refloat.protocol.tenants.TenantRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The edits of callers' and tables' limits. */
final class LimitChanges {
  private LimitChanges() {}

  /** A caller that is left with no limit at all is forgotten. */
  record SetLimit(CallerLimitEdit edit) implements RuleChange {
    @Override
    public TenantRules appliedTo(TenantRules rules) {
      var unlimited = CallerLimit.newBuilder().setCaller(edit.getCaller()).build();
      CallerLimit.Builder limit = limitOf(edit.getCaller(), rules).orElse(unlimited).toBuilder();
      if (edit.hasWriteBytesPerSecond()) {
        limit.setWriteBytesPerSecond(edit.getWriteBytesPerSecond());
      }
      if (edit.hasExaminedCellsPerSecond()) {
        limit.setExaminedCellsPerSecond(edit.getExaminedCellsPerSecond());
      }
      if (edit.hasLowPriority()) {
        limit.setLowPriority(edit.getLowPriority());
      }
      if (edit.hasReadsPaused()) {
        limit.setReadsPaused(edit.getReadsPaused());
      }
      if (edit.hasWritesPaused()) {
        limit.setWritesPaused(edit.getWritesPaused());
      }
      return with(
          rules, edit.getCaller(), Optional.of(limit.build()).filter(it -> !it.equals(unlimited)));
    }

    @Override
    public String description() {
      var parts = new ArrayList<String>();
      if (edit.hasWriteBytesPerSecond()) {
        parts.add("write " + rate(edit.getWriteBytesPerSecond(), "bytes"));
      }
      if (edit.hasExaminedCellsPerSecond()) {
        parts.add("examine " + rate(edit.getExaminedCellsPerSecond(), "cells"));
      }
      if (edit.hasLowPriority()) {
        parts.add(edit.getLowPriority() ? "low priority" : "normal priority");
      }
      if (edit.hasReadsPaused()) {
        parts.add(edit.getReadsPaused() ? "pause reads" : "resume reads");
      }
      if (edit.hasWritesPaused()) {
        parts.add(edit.getWritesPaused() ? "pause writes" : "resume writes");
      }
      return "limit caller '" + edit.getCaller() + "': " + String.join(", ", parts);
    }

    private static String rate(long rate, String unit) {
      return rate == 0 ? "without limit" : rate + " " + unit + " a second";
    }
  }

  record RemoveLimit(String caller) implements RuleChange {
    @Override
    public Optional<Refusal> refusal(ClusterState state) {
      return unless(
          limitOf(caller, state.rules()).isPresent(), "caller '" + caller + "' has no limit");
    }

    @Override
    public TenantRules appliedTo(TenantRules rules) {
      return with(rules, caller, Optional.empty());
    }

    @Override
    public String description() {
      return "remove the limits of caller '" + caller + "'";
    }
  }

  /** The table need not exist, so that a restore or a load can be limited before it begins. */
  record SetSpace(SpaceLimit limit) implements RuleChange {
    @Override
    public Optional<Refusal> refusal(ClusterState state) {
      return unless(
          limit.getBytes() > 0
              || state.rules().getSpacesList().stream()
                  .anyMatch(it -> it.getTable().equals(limit.getTable())),
          "table '" + limit.getTable() + "' has no limit");
    }

    @Override
    public TenantRules appliedTo(TenantRules rules) {
      // What was full stays so until it has been measured against the new limit.
      SpaceLimit.Builder changed = limit.toBuilder();
      rules.getSpacesList().stream()
          .filter(it -> it.getTable().equals(limit.getTable()))
          .forEach(
              it ->
                  changed
                      .addAllFullTables(it.getFullTablesList())
                      .setInSnapshots(it.getInSnapshots()));
      Optional<SpaceLimit> next = Optional.of(changed.build()).filter(it -> it.getBytes() > 0);
      return rules.toBuilder()
          .clearSpaces()
          .addAllSpaces(
              replacing(rules.getSpacesList(), SpaceLimit::getTable, limit.getTable(), next))
          .build();
    }

    @Override
    public String description() {
      return limit.getBytes() == 0
          ? "remove the limit on the space of table '" + limit.getTable() + "'"
          : "limit table '" + limit.getTable() + "' to " + limit.getBytes() + " bytes";
    }
  }

  private static Optional<Refusal> unless(boolean isFound, String message) {
    return isFound ? Optional.empty() : Optional.of(new Refusal(Refusal.Kind.NOT_FOUND, message));
  }

  private static Optional<CallerLimit> limitOf(String caller, TenantRules rules) {
    return rules.getCallersList().stream().filter(it -> it.getCaller().equals(caller)).findAny();
  }

  private static TenantRules with(TenantRules rules, String caller, Optional<CallerLimit> limit) {
    return rules.toBuilder()
        .clearCallers()
        .addAllCallers(replacing(rules.getCallersList(), CallerLimit::getCaller, caller, limit))
        .build();
  }

  private static <T> List<T> replacing(
      List<T> all, Function<T, String> nameOf, String name, Optional<T> next) {
    return Stream.concat(all.stream().filter(it -> !nameOf.apply(it).equals(name)), next.stream())
        .sorted(Comparator.comparing(nameOf))
        .toList();
  }
}
