package io.refloat.drill.members;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.BytesValue;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.protobuf.ProtoUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;

/** All that members say to each other. They run the same build, so no format has to last. */
final class Wire {
  private static final ObjectMapper JSON =
      new ObjectMapper().setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE);

  static final MethodDescriptor<Letter, Boolean> TELL =
      method("Tell", Letter.class, json(Boolean.class));

  /** Says why the drill is over. */
  static final MethodDescriptor<String, Boolean> GIVE_UP =
      method("GiveUp", String.class, json(Boolean.class));

  /** A member, by its number, asks the first for its clock. */
  static final MethodDescriptor<Integer, Long> TIME =
      method("Time", Integer.class, json(Long.class));

  /** Asks the first member for the number of a task. */
  static final MethodDescriptor<Claim, Integer> CLAIM =
      method("Claim", Claim.class, json(Integer.class));

  static final MethodDescriptor<Page, BytesValue> HISTORY =
      method("History", Page.class, ProtoUtils.marshaller(BytesValue.getDefaultInstance()));

  /** What a member brought to the team's meeting number {@code step}: a piece of a list. */
  record Letter(int member, int step, String topic, byte[] piece, boolean more) {}

  /** For the work that follows meeting {@code step}. One that is sent again gets the same task. */
  record Claim(int step, int member, int serial) {}

  record Page(int partition, int number) {}

  private Wire() {}

  private static <Q, R> MethodDescriptor<Q, R> method(
      String name, Class<Q> request, Marshaller<R> reply) {
    return MethodDescriptor.newBuilder(json(request), reply)
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName("refloat.drill.Member/" + name)
        .build();
  }

  private static <T> Marshaller<T> json(Class<T> type) {
    return new Marshaller<>() {
      @Override
      public InputStream stream(T value) {
        return new ByteArrayInputStream(write(value));
      }

      @Override
      public T parse(InputStream bytes) {
        try {
          return JSON.readValue(bytes, type);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  static <T> List<T> readList(byte[] bytes, Class<T> type) {
    try {
      return JSON.readerForListOf(type).readValue(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read a member's list of " + type.getSimpleName(), e);
    }
  }

  static byte[] write(Object value) {
    try {
      return JSON.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
