package io.refloat.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.stream.IntStream;

/** Seeds for a protobuf message, which follow its schema as that changes. */
public final class Samples {
  private static final int VARIANTS = 12;

  private Samples() {}

  /** Messages with every field set, which between them take each choice of a oneof. */
  public static List<byte[]> of(Message kind) {
    return IntStream.range(0, VARIANTS)
        .mapToObj(variant -> filled(kind.newBuilderForType(), variant).toByteArray())
        .distinct()
        .toList();
  }

  private static Message filled(Message.Builder message, int variant) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      var choice = field.getRealContainingOneof();
      if (choice != null && choice.getField(variant % choice.getFieldCount()) != field) {
        continue;
      }
      Object value = valueOf(message, field, variant);
      if (field.isRepeated()) {
        message.addRepeatedField(field, value);
      } else {
        message.setField(field, value);
      }
    }
    return message.build();
  }

  private static Object valueOf(Message.Builder message, FieldDescriptor field, int variant) {
    return switch (field.getJavaType()) {
      case INT -> 1;
      case LONG -> 1L;
      case FLOAT -> 1f;
      case DOUBLE -> 1d;
      case BOOLEAN -> true;
      case STRING -> "a";
      case BYTE_STRING -> ByteString.copyFromUtf8("k");
      case ENUM -> field.getEnumType().getValues().getLast();
      case MESSAGE -> filled(message.newBuilderForField(field), variant);
    };
  }
}
