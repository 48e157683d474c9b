package io.refloat.fileservice.segment;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.Status;
import io.refloat.protocol.files.AppendReply;
import io.refloat.protocol.files.AppendRequest;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.ReadManyReply;
import io.refloat.protocol.files.ReadManyRequest;
import io.refloat.protocol.files.ReadReply;
import io.refloat.protocol.files.ReadRequest;
import java.io.IOException;
import java.io.InputStream;

/**
 * Takes frames off the wire with one copy. The generated code makes two, and then hands out only a
 * read-only buffer, which the JDK copies a third time in order to compute a checksum.
 */
public final class WireBytes {
  /** The result of a read for which its call had no time left. It may be sent again at once. */
  public static final Status.Code READ_NOT_BEGUN = Status.Code.CANCELLED;

  public static final MethodDescriptor<ReadRequest, ReadReply> READ =
      CopiesGrpc.getReadMethod().toBuilder()
          .setResponseMarshaller(
              new Aliasing<>(
                  CopiesGrpc.getReadMethod().getResponseMarshaller(), ReadReply.parser()))
          .build();

  public static final MethodDescriptor<ReadManyRequest, ReadManyReply> READ_MANY =
      CopiesGrpc.getReadManyMethod().toBuilder()
          .setResponseMarshaller(
              new Aliasing<>(
                  CopiesGrpc.getReadManyMethod().getResponseMarshaller(), ReadManyReply.parser()))
          .build();

  public static final MethodDescriptor<AppendRequest, AppendReply> APPEND =
      CopiesGrpc.getAppendMethod().toBuilder()
          .setRequestMarshaller(
              new Aliasing<>(
                  CopiesGrpc.getAppendMethod().getRequestMarshaller(), AppendRequest.parser()))
          .build();

  private WireBytes() {}

  /** A message's fields point into the one array that it was read into. */
  private record Aliasing<T>(Marshaller<T> usual, Parser<T> parser)
      implements MethodDescriptor.PrototypeMarshaller<T> {
    @Override
    public T getMessagePrototype() {
      return requireNonNull(
          ((MethodDescriptor.PrototypeMarshaller<T>) usual).getMessagePrototype());
    }

    @Override
    public Class<T> getMessageClass() {
      return ((MethodDescriptor.PrototypeMarshaller<T>) usual).getMessageClass();
    }

    @Override
    public InputStream stream(T message) {
      return usual.stream(message);
    }

    @Override
    public T parse(InputStream stream) {
      if (!(stream instanceof KnownLength)) {
        return usual.parse(stream);
      }
      try {
        var bytes = new byte[stream.available()];
        int length = stream.readNBytes(bytes, 0, bytes.length);
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes, 0, length).newCodedInput();
        input.enableAliasing(true);
        return parser.parseFrom(input);
      } catch (IOException e) {
        throw Status.INTERNAL
            .withDescription("a malformed message")
            .withCause(e)
            .asRuntimeException();
      }
    }
  }
}
