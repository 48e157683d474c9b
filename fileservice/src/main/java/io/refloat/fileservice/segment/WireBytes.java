package io.refloat.fileservice.segment;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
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
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes frames off the wire with one copy. The generated code makes two, and then hands out only a
 * read-only buffer, which the JDK copies a third time in order to compute a checksum.
 */
public final class WireBytes {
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

  /** A view of {@code bytes}, which must not be written to. */
  public static ByteBuffer view(ByteString bytes) {
    var pieces = new Pieces();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, pieces);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return pieces.all.size() == 1 ? pieces.all.getFirst() : bytes.asReadOnlyByteBuffer();
  }

  /** A message's fields point into the one array that it was read into. */
  private record Aliasing<T>(Marshaller<T> usual, Parser<T> parser) implements Marshaller<T> {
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

  private static final class Pieces extends ByteOutput {
    final List<ByteBuffer> all = new ArrayList<>(1);

    @Override
    public void writeLazy(byte[] bytes, int offset, int length) {
      all.add(ByteBuffer.wrap(bytes, offset, length));
    }

    @Override
    public void writeLazy(ByteBuffer bytes) {
      all.add(bytes);
    }

    @Override
    public void write(byte single) {
      writeLazy(new byte[] {single}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      write(ByteBuffer.wrap(bytes, offset, length));
    }

    @Override
    public void write(ByteBuffer bytes) {
      all.add(ByteBuffer.allocate(bytes.remaining()).put(bytes).flip());
    }
  }
}
