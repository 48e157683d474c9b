package io.refloat.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.procedure.core.ProcedureExecutor;
import io.refloat.protocol.control.SortedFile;
import io.refloat.protocol.snapshot.StoredSnapshotPart;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartSizeTest {
  @Test
  void aShardThatNoRecordCouldHoldBesideItsNeighboursIsRefused() {
    int recordMb = ProcedureExecutor.MAX_RECORD_BYTES >> 20;

    assertThatThrownBy(() -> SnapshotImport.requireRecordable(List.of(partOf(recordMb - 1))))
        .hasMessageContaining("compact the table");
    assertThatNoException()
        .isThrownBy(() -> SnapshotImport.requireRecordable(Collections.nCopies(9, partOf(20))));
  }

  private static StoredSnapshotPart partOf(int megabytes) {
    SortedFile file = SortedFile.newBuilder().setPath("p".repeat(1 << 10)).build();
    return StoredSnapshotPart.newBuilder()
        .addAllFiles(Collections.nCopies(megabytes << 10, file))
        .build();
  }
}
