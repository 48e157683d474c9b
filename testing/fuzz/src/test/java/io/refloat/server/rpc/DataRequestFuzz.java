package io.refloat.server.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.fuzz.Samples;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.Sender;
import java.util.List;
import java.util.stream.Stream;

/** The input as a write, a read and a scan, each turned into what a shard takes. */
public final class DataRequestFuzz implements FuzzTarget {
  private interface Conversion {
    void run(byte[] input) throws InvalidProtocolBufferException;
  }

  @Override
  public void decode(byte[] input) {
    for (Conversion conversion : List.<Conversion>of(this::write, this::read, this::scan)) {
      try {
        conversion.run(input);
      } catch (InvalidProtocolBufferException | InvalidRequestException _) {
        // The caller is told.
      }
    }
  }

  private void write(byte[] input) throws InvalidProtocolBufferException {
    var request = WriteRequest.parseFrom(input);
    for (int index = 0; index < request.getChangesCount(); index++) {
      RequestWire.change(request, index, Sender.UNKNOWN);
    }
  }

  private void read(byte[] input) throws InvalidProtocolBufferException {
    for (Get get : ReadRequest.parseFrom(input).getGetsList()) {
      RequestWire.row(get.getRow());
      RequestWire.selection(get.getSelection());
    }
  }

  private void scan(byte[] input) throws InvalidProtocolBufferException {
    RequestWire.scan(ScanRequest.parseFrom(input), 1 << 20);
  }

  @Override
  public List<byte[]> seeds() {
    return Stream.of(
            WriteRequest.getDefaultInstance(),
            ReadRequest.getDefaultInstance(),
            ScanRequest.getDefaultInstance())
        .flatMap(kind -> Samples.of(kind).stream())
        .toList();
  }
}
