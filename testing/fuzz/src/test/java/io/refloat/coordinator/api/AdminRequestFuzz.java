package io.refloat.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.operations.Refusable;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.fuzz.Samples;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.security.Rights;
import java.nio.ByteBuffer;
import java.util.List;

/** An operation that is accepted goes into the procedure log, so it must also come out again. */
public final class AdminRequestFuzz implements FuzzTarget {
  private final ClusterDomain domain = new ClusterDomain();

  @Override
  public void decode(byte[] input) {
    Refusable operation;
    try {
      var request = SubmitRequest.parseFrom(input);
      OperationParser.token(request, Rights.ALL);
      OperationParser.deadline(request);
      operation = ConditionsParser.operation(request);
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      return;
    }
    var _ = operation.refusal(domain.emptyState());
    byte[] stored = domain.procedureCodec().encode(operation);
    assertThat(domain.procedureCodec().decode(ByteBuffer.wrap(stored))).isEqualTo(operation);
  }

  @Override
  public List<byte[]> seeds() {
    return Samples.of(SubmitRequest.getDefaultInstance());
  }
}
