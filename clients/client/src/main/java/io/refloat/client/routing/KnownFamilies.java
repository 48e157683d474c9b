package io.refloat.client.routing;

import io.refloat.protocol.FamilyTokens;
import io.refloat.protocol.RowTransport.Pin;
import io.refloat.protocol.data.DroppedFamilies;
import io.refloat.protocol.data.NamedFamilies;
import io.refloat.protocol.table.TableSchema;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What some work knows of a table's families.
 *
 * @param token the servers' token for them, or 0, which asks for one
 * @param dropped null if the servers have told no names
 */
record KnownFamilies(
    long table, long token, Map<String, Integer> ids, @Nullable DroppedFamilies dropped) {
  static KnownFamilies unnamed(long table, long token) {
    return new KnownFamilies(table, token, Map.of(), null);
  }

  static KnownFamilies of(long table, NamedFamilies named) {
    return new KnownFamilies(
        table, named.getFamilySet(), named.getIdsMap(), DroppedFamilies.getDefaultInstance());
  }

  static KnownFamilies of(Pin pin) {
    return pin.familyIds().isEmpty()
        ? unnamed(pin.tableId(), pin.familySet())
        : new KnownFamilies(
            pin.tableId(), pin.familySet(), pin.familyIds(), DroppedFamilies.getDefaultInstance());
  }

  boolean isNewerThan(KnownFamilies other) {
    return table == other.table && FamilyTokens.isNewer(token, other.token);
  }

  /** Whether one of them has been dropped. A schema from before a family was made does not say. */
  boolean isOutdatedBy(TableSchema schema) {
    return ids.values().stream()
        .anyMatch(
            id ->
                id <= schema.getLastFamilyId()
                    && schema.getFamiliesList().stream().noneMatch(it -> it.getId() == id));
  }

  boolean hasLostAny() {
    return dropped != null && dropped.getNamesCount() > 0;
  }

  boolean hasAllOf(KnownFamilies earlier) {
    return ids.entrySet().containsAll(earlier.ids.entrySet());
  }

  /** The newer families, for work that remembers which of those that it needs have gone. */
  KnownFamilies followedBy(KnownFamilies newer, Predicate<String> needed) {
    var gone = new TreeSet<>(ids.keySet());
    gone.removeIf(name -> Objects.equals(ids.get(name), newer.ids.get(name)) || !needed.test(name));
    if (dropped != null) {
      gone.addAll(dropped.getNamesList());
    }
    return new KnownFamilies(
        table, newer.token, newer.ids, DroppedFamilies.newBuilder().addAllNames(gone).build());
  }
}
