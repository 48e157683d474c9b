package io.refloat.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteRequest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnknownBytesTest {
  private static final UnknownFieldSet PADDING =
      UnknownFieldSet.newBuilder()
          .addField(1_000, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

  @Test
  void theyAreFoundInEveryPartOfEveryRequest() {
    List<Message> padded =
        Stream.of(WriteRequest.newBuilder(), ReadRequest.newBuilder(), ScanRequest.newBuilder())
            .flatMap(it -> paddedInOnePart(it.build()))
            .toList();

    assertThat(padded)
        .hasSizeGreaterThan(50)
        .filteredOn(it -> UnknownBytes.in(it) != PADDING.getSerializedSize())
        .isEmpty();
  }

  private static Stream<Message> paddedInOnePart(Message empty) {
    return Stream.concat(
        Stream.of(empty.toBuilder().setUnknownFields(PADDING).build()),
        empty.getDescriptorForType().getFields().stream()
            .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
            .flatMap(
                field ->
                    paddedInOnePart(empty.toBuilder().newBuilderForField(field).build())
                        .map(part -> field.isRepeated() ? List.of(part) : part)
                        .map(value -> empty.toBuilder().setField(field, value).build())));
  }
}
