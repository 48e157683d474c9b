package io.refloat.procedure.log;

import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.format.CoordinatorRecordFuzz;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.procedure.state.EngineSnapshotFormat;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Retention;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The input as a coordinator's snapshot, behind the checksums of its {@link ChecksummedBlocks}. */
public final class ProcedureSnapshotFuzz implements FuzzTarget {
  private static final int CHANGE_TAGS = 128;

  private final ClusterDomain domain = new ClusterDomain();

  @Override
  public void decode(byte[] input) {
    try {
      EngineSnapshotFormat.read(domain, Retention.DEFAULT, new ByteArrayInputStream(input));
    } catch (IOException | RuntimeException _) {
      // The archive passes over it as damaged.
    }
  }

  /** A snapshot after each change that an empty cluster comes to accept. */
  @Override
  public List<byte[]> seeds() throws IOException {
    var ledger = new EngineState<>(domain, Retention.DEFAULT);
    var seeds = new ArrayList<byte[]>();
    for (int tag = 0; tag < CHANGE_TAGS; tag++) {
      try {
        var record = ByteBuffer.wrap(CoordinatorRecordFuzz.ones(tag));
        ledger.change(domain.changeCodec().decode(record), _ -> {});
        var snapshot = new ByteArrayOutputStream();
        EngineSnapshotFormat.write(ledger, snapshot);
        seeds.add(snapshot.toByteArray());
      } catch (RuntimeException _) {
        // No change has that tag, or it does not fit the cluster.
      }
    }
    return seeds;
  }
}
