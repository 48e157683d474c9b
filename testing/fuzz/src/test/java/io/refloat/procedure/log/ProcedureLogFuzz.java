package io.refloat.procedure.log;

import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.format.CoordinatorRecordFuzz;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.procedure.state.BatchWriter;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Retention;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The input as an entry of the procedure log, replayed into an empty cluster. {@link LogReplayer}
 * takes any {@link RuntimeException} for damage, so only an {@link Error} or a hang is a finding.
 */
public final class ProcedureLogFuzz implements FuzzTarget {
  private static final int TRANSITION_TAGS = 10;
  private static final int CHANGE_TAGS = 128;

  private final ClusterDomain domain = new ClusterDomain();

  @Override
  public void decode(byte[] input) {
    if (input.length >= Integer.BYTES) {
      ByteBuffer.wrap(input).putInt(FuzzTarget.crc32c(input, Integer.BYTES, input.length));
    }
    try {
      new EngineState<>(domain, Retention.DEFAULT).replay(ProcedureLogEntry.decode(input).batch());
    } catch (RuntimeException _) {
      // The coordinator looks for a snapshot that leads past it, or stops.
    }
  }

  @Override
  public List<byte[]> seeds() {
    var batches = new ArrayList<byte[]>();
    byte[] empty = BatchWriter.empty(1);
    for (int tag = 0; tag < TRANSITION_TAGS; tag++) {
      batches.add(Arrays.copyOf(empty, empty.length + 64));
      batches.getLast()[empty.length] = (byte) tag;
    }
    for (int tag = 0; tag < CHANGE_TAGS; tag++) {
      try {
        ClusterChange change =
            domain.changeCodec().decode(ByteBuffer.wrap(CoordinatorRecordFuzz.ones(tag)));
        var batch = new BatchWriter<>(domain.changeCodec());
        batch.addChange(change);
        batch.endRecord();
        batches.add(batch.take(1));
      } catch (RuntimeException _) {
        // No change has that tag.
      }
    }
    return batches.stream()
        .map(it -> new ProcedureLogEntry(0, "w", false, null, false, ByteBuffer.wrap(it)).encode())
        .toList();
  }
}
