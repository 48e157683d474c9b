package io.refloat.fileservice.catalog.group;

import io.refloat.fileservice.catalog.disk.RaftFolder;
import io.refloat.fileservice.catalog.state.Change;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.RetryCache;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where we depart from Ratis's defaults, and why. */
final class RaftTuning {
  private static final int BYTES_PER_ENTRY = 32;

  private RaftTuning() {}

  static RaftProperties of(RaftFolder folder, int members, int snapshotEvery) {
    var properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new Transport.Type());
    RaftServerConfigKeys.setStorageDir(properties, List.of(folder.root().toFile()));
    // Our calls are idempotent, so Ratis need not remember their replies.
    RetryCache.setExpiryTime(properties, millis(1000));
    RaftServerConfigKeys.setStagingTimeout(properties, millis(10_000));
    tuneElections(properties, members);
    tuneLog(properties, snapshotEvery);
    return properties;
  }

  private static void tuneElections(RaftProperties properties, int members) {
    // Heartbeats go out at half the lower bound. A member that stalls cannot depose a leader whom
    // the others still hear, because it must win a trial vote first.
    Rpc.setTimeoutMin(properties, millis(250));
    Rpc.setTimeoutMax(properties, millis(450));
    if (members == 1) {
      Rpc.setFirstElectionTimeoutMin(properties, millis(10));
      Rpc.setFirstElectionTimeoutMax(properties, millis(20));
    }
    // A deposed leader may hold the only log that can win, so it must not sit out for ten seconds.
    LeaderElection.setLeaderStepDownWaitTime(properties, millis(1000));
    // By default, a pause of a minute closes the server.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
  }

  private static void tuneLog(RaftProperties properties, int snapshotEvery) {
    // Otherwise each commit is followed by one more entry, and one more sync.
    Log.setLogMetadataEnabled(properties, false);
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(2L * Change.MAX_COMMAND_BYTES));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(3L * Change.MAX_COMMAND_BYTES));
    // Only whole files are purged, so several must fit between two snapshots.
    long fileBytes = Math.clamp((long) snapshotEvery * BYTES_PER_ENTRY, 4 << 10, 4 << 20);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(fileBytes));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf(Math.min(fileBytes, 1 << 20)));
    Log.setPurgeGap(properties, 1);
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
