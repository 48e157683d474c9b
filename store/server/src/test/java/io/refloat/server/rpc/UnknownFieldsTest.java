package io.refloat.server.rpc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import io.refloat.protocol.UnknownFields;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.shard.model.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class UnknownFieldsTest {
  private static final UnknownFieldSet OF_A_NEWER_CLIENT =
      UnknownFieldSet.newBuilder().mergeVarintField(999, 1).build();

  @Test
  void noPartOfAChangeIsIgnored() throws TextFormat.ParseException {
    String change =
        """
        row: "r"
        condition { selection { columns { family: "f" } } }
        mutations { put { family: "f" } }
        mutations { increment { family: "f" } }
        mutations { delete_column { family: "f" } }
        mutations { delete_times { range {} } }
        mutations { delete_newest { family: "f" } }
        mutations { append { column { family: "f" } } }
        mutations { read_value { family: "f" } }
        """;
    assertRefusedWhereverItIs(
        TextFormat.parse(change, Change.class),
        it ->
            RequestWire.change(
                WriteRequest.newBuilder().addChanges((Change) it).build(), 0, Sender.UNKNOWN));
  }

  @Test
  void noPartOfAScanIsIgnored() throws TextFormat.ParseException {
    String scan =
        """
        range { start: 'a' }
        selection { columns { family: 'f' } qualifier_pattern {} value_pattern {}
                    tests { column { family: 'f' } comparison: LESS times {} } }
        keys { ranges {} masks {} pattern {} }
        after { epoch: 1 }
        """;
    assertRefusedWhereverItIs(
        TextFormat.parse(scan, ScanRequest.class), it -> RequestWire.scan((ScanRequest) it, 1_000));
  }

  private static void assertRefusedWhereverItIs(Message known, Consumer<Message> decode) {
    for (Consumer<Message> check : List.<Consumer<Message>>of(decode, UnknownFields::refuseAnyIn)) {
      check.accept(known);
      for (Message newer : withOneUnknownField(known)) {
        assertThatThrownBy(() -> check.accept(newer), "%s", newer)
            .hasMessageContaining(
                "this client is too new: the cluster does not know the fields [999]");
      }
    }
  }

  /** One copy for each message in {@code whole}, itself included. */
  private static List<Message> withOneUnknownField(Message whole) {
    var copies = new ArrayList<Message>();
    copies.add(whole.toBuilder().setUnknownFields(OF_A_NEWER_CLIENT).build());
    for (FieldDescriptor field : whole.getAllFields().keySet()) {
      if (whole.getField(field) instanceof Message part) {
        withOneUnknownField(part)
            .forEach(it -> copies.add(whole.toBuilder().setField(field, it).build()));
      } else if (whole.getField(field) instanceof List<?> parts) {
        for (int i = 0; i < parts.size(); i++) {
          for (Message changed : withOneUnknownField((Message) parts.get(i))) {
            copies.add(whole.toBuilder().setRepeatedField(field, i, changed).build());
          }
        }
      }
    }
    return copies;
  }
}
