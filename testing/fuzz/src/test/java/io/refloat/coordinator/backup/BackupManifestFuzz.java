package io.refloat.coordinator.backup;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.refloat.backup.BackupException;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.format.SnapshotCodec;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Invariants;
import io.refloat.environment.ClusterInstant;
import io.refloat.environment.ClusterVersion;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.fuzz.Samples;
import io.refloat.procedure.Codec;
import io.refloat.protocol.backup.BackupManifest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The input as a backup's manifest. One that is accepted must give a sound table. */
public final class BackupManifestFuzz implements FuzzTarget {
  @Override
  public void decode(byte[] input) {
    RestoredManifest restored;
    AssignmentEpoch epoch;
    try {
      BackupManifest manifest = BackupManifest.parseFrom(input);
      epoch = new AssignmentEpoch(manifest.getLatestEpoch() + 1);
      restored = RestoredManifest.of(manifest, "s", epoch, 0);
    } catch (InvalidProtocolBufferException | BackupException _) {
      return;
    }
    var state = new ClusterState();
    Codec<ClusterChange> codec = new ClusterDomain().changeCodec();
    Stream.of(
            new ClusterChange.SnapshotBegun(
                restored.head().restoredAt(ClusterInstant.at(100), ClusterVersion.NEWEST)),
            new ClusterChange.SnapshotImported(
                "s", restored.parts().stream().map(SnapshotCodec::decode).toList(), epoch),
            new ClusterChange.SnapshotCloned("s", "t", Optional.of(0L), false),
            new ClusterChange.SnapshotDeleted("s"))
        .forEach(it -> state.apply(codec.decode(ByteBuffer.wrap(codec.encode(it))), _ -> {}));
    assertThat(Invariants.violations(state.image())).isEmpty();
  }

  @Override
  public List<byte[]> seeds() {
    var manifest = BackupManifest.newBuilder().setLatestEpoch(7);
    manifest
        .getHeadBuilder()
        .getSchemaBuilder()
        .setName("t")
        .setLastFamilyId(1)
        .addFamiliesBuilder()
        .setId(1)
        .setName("f")
        .setMaxVersions(1)
        .setMaxAgeMicros(9);
    manifest.addFilesBuilder().setPath("a").setBytes(100);
    manifest.addPartsBuilder().getRangeBuilder().setEnd(copyFromUtf8("m"));
    manifest.addPartsBuilder().getRangeBuilder().setStart(copyFromUtf8("m"));
    manifest
        .getPartsBuilderList()
        .forEach(it -> it.addFilesBuilder().setPath("a").setBytes(100).setLoadEpoch(3));
    var _ = RestoredManifest.of(manifest.build(), "s", AssignmentEpoch.NONE, 0);
    var seeds = new ArrayList<>(Samples.of(BackupManifest.getDefaultInstance()));
    seeds.add(manifest.build().toByteArray());
    return seeds;
  }
}
