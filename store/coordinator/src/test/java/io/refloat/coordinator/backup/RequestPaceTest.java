package io.refloat.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.backup.BackupLocation;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestPaceTest {
  private static final BackupFile NEW = BackupFile.newBuilder().setBytes(48 << 20).build();
  private static final BackupFile SHARED = NEW.toBuilder().setKey("k").setDigest("d").build();

  @Test
  void uploadsToS3StayUnderItsRateOfWrites() {
    int writesOfAFile = 1 + 6 + 1;
    assertThat(filesPerSecond("s3://bucket", NEW) * writesOfAFile).isBetween(2_500.0, 3_500.0);
  }

  @Test
  void sharingAFileTakesUnderATenthOfThatAndStaysUnderTheRateOfReads() {
    assertThat(filesPerSecond("s3://bucket", SHARED))
        .isBetween(10 * filesPerSecond("s3://bucket", NEW), 5_500.0);
  }

  @Test
  void aFolderIsNotHeldUp() {
    assertThat(filesPerSecond("/folder", NEW)).isInfinite();
  }

  private static double filesPerSecond(String place, BackupFile file) {
    var nanos = new AtomicLong();
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode node = simulation.driver();
          var pace = new RequestPace(new BackupLocation(place), node);
          long start = node.nanos();
          IntStream.range(0, 100).forEach(_ -> pace.admit(Collections.nCopies(100, file)));
          nanos.set(node.nanos() - start);
        });
    return 10_000 * 1e9 / nanos.get();
  }
}
