package io.refloat.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.backup.BackupException;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.protocol.Limits;
import io.refloat.protocol.backup.BackupManifest;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class RestoredManifestTest {
  @Test
  void familiesAreHeldToTheLimitsOfANewTable() {
    String longest = "f".repeat(Limits.MAX_NAME_LENGTH - 1);
    assertThat(restore(0, "f", 1, 0)).isEmpty();
    assertThat(restore(1, longest, Integer.MAX_VALUE, Long.MAX_VALUE)).hasSize(1);
    assertThat(restore(Limits.MAX_FAMILIES, "f", 1, 0)).hasSize(Limits.MAX_FAMILIES);

    List<ThrowingCallable> beyond =
        List.of(
            () -> restore(Limits.MAX_FAMILIES + 1, "f", 1, 0),
            () -> restore(1, longest + "f", 1, 0),
            () -> restore(1, "a:b", 1, 0),
            () -> restore(1, "f", 0, 0),
            () -> restore(1, "f", 1, -1));
    beyond.forEach(it -> assertThatThrownBy(it).isInstanceOf(BackupException.class));
  }

  @Test
  void aClusterThatRestoredAVeryHighEpochMakesBackupsThatCanBeRestored() {
    var manifest = BackupManifest.newBuilder();
    manifest.getHeadBuilder().getSchemaBuilder().setName("t");
    manifest.addPartsBuilder();

    assertThat(restore(manifest.setLatestEpoch(Long.MAX_VALUE / 2), 0).parts()).hasSize(1);
    assertThat(restore(manifest.setLatestEpoch(Long.MAX_VALUE / 2 + 1_000), 1_000_000).parts())
        .hasSize(1);
    assertThatThrownBy(() -> restore(manifest.setLatestEpoch(Long.MAX_VALUE), 1_000_000))
        .hasMessageContaining("out of range");
  }

  private static RestoredManifest restore(BackupManifest.Builder manifest, long wallMicros) {
    return RestoredManifest.of(manifest.build(), "s", AssignmentEpoch.NONE, wallMicros);
  }

  private static List<FamilyDescriptor> restore(
      int families, String prefix, int versions, long ageMicros) {
    var manifest = BackupManifest.newBuilder();
    var schema =
        manifest.getHeadBuilder().getSchemaBuilder().setName("t").setLastFamilyId(families);
    for (int id = 1; id <= families; id++) {
      schema
          .addFamiliesBuilder()
          .setId(id)
          .setName(prefix + id)
          .setMaxVersions(versions)
          .setMaxAgeMicros(ageMicros);
    }
    manifest.addPartsBuilder();
    return restore(manifest, 0).head().schema().families();
  }
}
