package io.refloat.server.hosting;

import io.refloat.server.recovery.UnflushedEdits;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.KeyRange;
import java.util.List;

/**
 * A shard as the coordinator gave it to this server.
 *
 * @param serveFromNanos until then, the last owner's read lease may still run
 */
record ShardAssignment(
    HostedShardId shard,
    long table,
    Epoch epoch,
    KeyRange range,
    List<FileRef> files,
    List<UnflushedEdits> bequests,
    long filesLostThroughEpoch,
    List<FileRef> givenUp,
    List<FileRef> cleared,
    long serveFromNanos) {

  /** For a shard that has been loaded, and so will outlive the files and logs that it came from. */
  ShardAssignment withoutSources() {
    return new ShardAssignment(
        shard,
        table,
        epoch,
        range,
        List.of(),
        List.of(),
        filesLostThroughEpoch,
        List.of(),
        List.of(),
        serveFromNanos);
  }
}
