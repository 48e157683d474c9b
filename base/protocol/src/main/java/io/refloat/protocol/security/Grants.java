package io.refloat.protocol.security;

import io.refloat.protocol.access.AccessRules;
import io.refloat.protocol.access.Grant;
import io.refloat.protocol.access.Level;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Who has been granted what, in a form that is quick to ask. They never change. Thread-safe. */
public final class Grants {
  public static final Grants NONE = new Grants(AccessRules.getDefaultInstance());

  /** The pattern that matches every table. It is matched by no other, as if it were a table. */
  public static final String EVERY_TABLE = "*";

  /** For each caller, who chooses the names. */
  private static final int MOST_REMEMBERED = 2_000;

  private final AccessRules rules;
  private final Map<String, OfCaller> byCaller = new HashMap<>();

  /** {@code levels} has the highest that its grants give, for tables that it has asked for. */
  private record OfCaller(List<Grant> all, Map<String, Integer> levels) {}

  public Grants(AccessRules rules) {
    this.rules = rules;
    for (Grant grant : rules.getGrantsList()) {
      byCaller
          .computeIfAbsent(
              grant.getCaller(),
              unused -> new OfCaller(new ArrayList<>(), new ConcurrentHashMap<>()))
          .all
          .add(grant);
    }
  }

  public AccessRules rules() {
    return rules;
  }

  public boolean areEnforced() {
    return rules.getEnforced();
  }

  /** Whether the cluster has begun to use grants. */
  public boolean areInUse() {
    return areEnforced() || !byCaller.isEmpty();
  }

  public List<Grant> of(String caller) {
    OfCaller own = byCaller.get(caller);
    return own == null ? List.of() : List.copyOf(own.all);
  }

  /** Whether any grant gives that much, enforced or not. */
  public boolean give(String caller, Level needed, String table) {
    OfCaller own = byCaller.get(caller);
    if (own == null) {
      return false;
    }
    Integer level = own.levels.get(table);
    if (level == null) {
      level =
          own.all.stream()
              .filter(it -> matches(it.getPattern(), table))
              .mapToInt(Grant::getLevelValue)
              .max()
              .orElse(0);
      if (own.levels.size() >= MOST_REMEMBERED) {
        own.levels.clear();
      }
      own.levels.put(table, level);
    }
    return level >= needed.getNumber();
  }

  public static boolean matches(String pattern, String table) {
    return pattern.endsWith(EVERY_TABLE)
        ? table.regionMatches(0, pattern, 0, pattern.length() - 1)
        : table.equals(pattern);
  }

  /** As it is typed and shown. */
  public static String wordFor(Level level) {
    return level.name().toLowerCase(Locale.ROOT);
  }
}
