package io.refloat.coordinator.core;

import io.refloat.coordinator.state.TableSettings;
import io.refloat.protocol.table.Attribute;
import io.refloat.protocol.table.SettingsChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Turns a table's settings, and changes to them, into the protocol's messages and back. */
public final class SettingsWire {
  private SettingsWire() {}

  public static io.refloat.protocol.table.TableSettings encode(TableSettings settings) {
    return io.refloat.protocol.table.TableSettings.newBuilder()
        .setDisabled(settings.disabled())
        .setReadOnly(settings.readOnly())
        .addAllAttributes(encode(settings.attributes()))
        .build();
  }

  public static SettingsChange encode(TableSettings.Change change) {
    var message = SettingsChange.newBuilder().addAllAttributes(encode(change.attributes()));
    change.disabled().ifPresent(message::setDisabled);
    change.readOnly().ifPresent(message::setReadOnly);
    return message.build();
  }

  private static List<Attribute> encode(Map<String, String> attributes) {
    return attributes.entrySet().stream()
        .map(it -> Attribute.newBuilder().setKey(it.getKey()).setValue(it.getValue()).build())
        .toList();
  }

  public static TableSettings decode(io.refloat.protocol.table.TableSettings message) {
    return new TableSettings(
        message.getDisabled(), message.getReadOnly(), decode(message.getAttributesList()));
  }

  public static TableSettings.Change decode(SettingsChange message) {
    return new TableSettings.Change(
        message.hasDisabled() ? Optional.of(message.getDisabled()) : Optional.empty(),
        message.hasReadOnly() ? Optional.of(message.getReadOnly()) : Optional.empty(),
        decode(message.getAttributesList()));
  }

  /** Of two with one key, the later counts. */
  private static Map<String, String> decode(List<Attribute> attributes) {
    var byKey = new HashMap<String, String>();
    attributes.forEach(it -> byKey.put(it.getKey(), it.getValue()));
    return byKey;
  }
}
