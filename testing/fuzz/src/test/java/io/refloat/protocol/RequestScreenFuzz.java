package io.refloat.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.StatusRuntimeException;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.fuzz.Samples;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.data.DataGrpc;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The input as a request to each method that clients may call. */
public final class RequestScreenFuzz implements FuzzTarget {
  private final List<MethodDescriptor<?, ?>> methods =
      Stream.of(DataGrpc.getServiceDescriptor(), AdminGrpc.getServiceDescriptor())
          .flatMap(service -> service.getMethods().stream())
          .toList();

  @Override
  public void decode(byte[] input) {
    for (MethodDescriptor<?, ?> method : methods) {
      measure(method, input);
      try {
        var screen = RequestScreen.of(method, new RequestMemory(256 << 20));
        var _ = screen.parse(new ByteArrayInputStream(input)).request().get();
      } catch (StatusRuntimeException _) {
        // The caller is told.
      }
    }
  }

  /** The screen would pass so short an input unmeasured. */
  private static void measure(MethodDescriptor<?, ?> method, byte[] input) {
    var kind = (PrototypeMarshaller<?>) method.getRequestMarshaller();
    var prototype = (Message) Objects.requireNonNull(kind.getMessagePrototype());
    try {
      var _ =
          RequestShape.of(
              CodedInputStream.newInstance(input), input.length, prototype.getDescriptorForType());
    } catch (IOException _) {
      // The screen refuses it.
    }
  }

  @Override
  public List<byte[]> seeds() {
    return methods.stream()
        .map(method -> (PrototypeMarshaller<?>) method.getRequestMarshaller())
        .map(parser -> (Message) Objects.requireNonNull(parser.getMessagePrototype()))
        .flatMap(kind -> Samples.of(kind).stream())
        .toList();
  }
}
