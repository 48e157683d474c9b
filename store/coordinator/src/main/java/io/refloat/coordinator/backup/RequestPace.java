package io.refloat.coordinator.backup;

import io.refloat.backup.BackupLocation;
import io.refloat.environment.Environment;
import io.refloat.environment.Throttle;
import io.refloat.protocol.backup.BackupFile;
import java.time.Duration;
import java.util.List;

/**
 * Holds all transfers of a place together to the requests that S3 promises for one prefix: 3,500
 * writes and 5,500 reads a second. At their usual rate, 600 servers would ask for three times that.
 * A folder has no such limit. Thread-safe.
 */
final class RequestPace {
  private static final double WRITES_PER_SECOND = 3_000;
  private static final double READS_PER_SECOND = 5_000;
  private static final long PART_BYTES = 8 << 20;

  private final Throttle throttle;
  private final boolean isLimited;

  RequestPace(BackupLocation where, Environment environment) {
    throttle = new Throttle(environment, Duration.ZERO);
    isLimited = where.isInS3();
  }

  /** Returns when the batches before this one have had their time. */
  void admit(List<BackupFile> batch) {
    if (isLimited) {
      throttle.pay(1e9 * batch.stream().mapToDouble(RequestPace::secondsFor).sum());
    }
  }

  /** A file that has a key is restored or shared. Any other is looked for, and then uploaded. */
  private static double secondsFor(BackupFile file) {
    if (!file.getKey().isEmpty()) {
      return (file.getDigest().isEmpty() ? 4 : 1) / READS_PER_SECOND;
    }
    long parts = Math.ceilDiv(file.getBytes(), PART_BYTES);
    return Math.max(2 / READS_PER_SECOND, (parts <= 1 ? 1 : parts + 2) / WRITES_PER_SECOND);
  }
}
