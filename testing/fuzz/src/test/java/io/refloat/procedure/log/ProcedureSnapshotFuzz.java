package io.refloat.procedure.log;

import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.format.CoordinatorRecordFuzz;
import io.refloat.coordinator.format.SnapshotCodec;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.RoomRecord;
import io.refloat.coordinator.state.RoomRecord.Shortage;
import io.refloat.coordinator.state.VersionRecord;
import io.refloat.environment.ClusterVersion;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.procedure.state.EngineSnapshotFormat;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Retention;
import io.refloat.protocol.snapshot.StoredSnapshotHead;
import io.refloat.protocol.snapshot.StoredSnapshotPart;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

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
    seeds.add(ofARestoredTable());
    return seeds;
  }

  /** At the newest version, unlike the others. */
  private byte[] ofARestoredTable() throws IOException {
    var head = StoredSnapshotHead.newBuilder().setName("s");
    head.getSchemaBuilder().addInheritedStepsBuilder().setFromMicros(5).setToMicros(9);
    var parts = List.of(SnapshotCodec.decode(StoredSnapshotPart.getDefaultInstance()));
    var ledger = new EngineState<>(domain, Retention.DEFAULT);
    Stream.of(
            new ClusterChange.VersionRecorded(new VersionRecord(ClusterVersion.NEWEST, true)),
            new ClusterChange.RoomRecorded(
                new RoomRecord(
                    Shortage.FULL, Shortage.NEARLY_FULL, true, Optional.of(Duration.ofSeconds(7)))),
            new ClusterChange.SnapshotBegun(SnapshotCodec.decode(head.build())),
            new ClusterChange.SnapshotImported("s", parts, new AssignmentEpoch(1)),
            new ClusterChange.SnapshotCloned("s", "t", Optional.empty(), false))
        .forEach(it -> ledger.change(it, _ -> {}));
    var snapshot = new ByteArrayOutputStream();
    EngineSnapshotFormat.write(ledger, snapshot);
    return snapshot.toByteArray();
  }
}
