package io.refloat.coordinator;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.Automation;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.table.FamilySchema;

/** Requests for operations, with no token yet. */
final class Ask {
  private Ask() {}

  /** A table with the family "f", and a shard starting at each of the letters. */
  static SubmitRequest.Builder create(String table, String letters) {
    var request = on(table);
    var create = request.getCreateTableBuilder().addFamilies(family("f"));
    letters.chars().forEach(letter -> create.addSplitKeys(key(Character.toString(letter))));
    return request;
  }

  static SubmitRequest.Builder addFamily(String table, String family) {
    var request = on(table);
    request.getAlterTableBuilder().addSetFamilies(family(family));
    return request;
  }

  static SubmitRequest.Builder dropFamily(String table, String family) {
    var request = on(table);
    request.getAlterTableBuilder().addDropFamilies(family);
    return request;
  }

  static SubmitRequest.Builder drop(String table) {
    var request = on(table);
    request.getDropTableBuilder();
    return request;
  }

  static SubmitRequest.Builder compact(String table) {
    var request = on(table);
    request.getCompactTableBuilder();
    return request;
  }

  static SubmitRequest.Builder hold(String table) {
    var request = on(table);
    request.getHoldTableBuilder();
    return request;
  }

  static SubmitRequest.Builder split(String table, String key) {
    var request = on(table);
    request.getSplitShardBuilder().setKey(key(key));
    return request;
  }

  static SubmitRequest.Builder merge(String table, String key) {
    var request = on(table);
    request.getMergeShardsBuilder().setKey(key(key));
    return request;
  }

  static SubmitRequest.Builder move(String table, String key, String server) {
    var request = on(table);
    request.getMoveShardBuilder().setKey(key(key)).setServer(server);
    return request;
  }

  static SubmitRequest.Builder drain(String server) {
    var request = SubmitRequest.newBuilder();
    request.getDrainServerBuilder().setServer(server);
    return request;
  }

  static SubmitRequest.Builder undrain(String server) {
    var request = SubmitRequest.newBuilder();
    request.getUndrainServerBuilder().setServer(server);
    return request;
  }

  static SubmitRequest.Builder balancing(boolean on) {
    var request = SubmitRequest.newBuilder();
    request.getSwitchAutomationBuilder().setAutomation(Automation.BALANCE).setOn(on);
    return request;
  }

  private static SubmitRequest.Builder on(String table) {
    return SubmitRequest.newBuilder().setTable(table);
  }

  private static FamilySchema family(String name) {
    return FamilySchema.newBuilder().setName(name).setMaxVersions(1).build();
  }

  private static ByteString key(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
