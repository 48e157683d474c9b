package io.refloat.client;

import io.refloat.protocol.admin.TableSummary;
import io.refloat.protocol.table.Granularity;
import io.refloat.protocol.table.TableSettings;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A table as it stands. One created again under an old name has a new {@code id}. */
public record TableInfo(
    long id,
    String name,
    List<Family> families,
    int shards,
    Granularity granularity,
    Settings settings) {
  static TableInfo of(TableSummary summary) {
    return new TableInfo(
        summary.getSchema().getId(),
        summary.getSchema().getName(),
        summary.getSchema().getFamiliesList().stream().map(Family::of).toList(),
        summary.getShards(),
        summary.getSchema().getGranularity(),
        Settings.of(summary.getSchema().getSettings()));
  }

  /** What the table allows, and the text that users keep with it, in order of key. */
  public record Settings(boolean disabled, boolean readOnly, Map<String, String> attributes) {
    static Settings of(TableSettings message) {
      var attributes = new TreeMap<String, String>();
      message.getAttributesList().forEach(it -> attributes.put(it.getKey(), it.getValue()));
      return new Settings(
          message.getDisabled(), message.getReadOnly(), Collections.unmodifiableMap(attributes));
    }
  }
}
