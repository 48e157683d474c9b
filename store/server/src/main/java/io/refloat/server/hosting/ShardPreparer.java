package io.refloat.server.hosting;

import io.refloat.protocol.control.PrepareRequest;
import io.refloat.server.manifest.ManifestLocation;
import io.refloat.server.recovery.RecoveryContext;
import io.refloat.server.recovery.RecoveryWire;
import io.refloat.shard.ShardContext;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.FileRef;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads ahead what opening some shards will need. It writes nothing and never blocks, and whatever
 * it leaves out or fails to read is read by the opening itself.
 */
public final class ShardPreparer {
  private static final Logger log = LoggerFactory.getLogger(ShardPreparer.class);

  /** Their ends take 4 MB of the cache. An heir at Tidewell gets about 170 files. */
  private static final int MOST_FILES_AT_ONCE = 256;

  private final ShardContext context;
  private final RecoveryContext heir;
  private final Semaphore room = new Semaphore(MOST_FILES_AT_ONCE);

  public ShardPreparer(ShardContext context, RecoveryContext heir) {
    this.context = context;
    this.heir = heir;
  }

  /** For shards that this server will be given if their owner is dead. */
  public void prepare(PrepareRequest request) {
    var epochs = RecoveryWire.decode(request.getEpochsList());
    if (!epochs.isEmpty()) {
      heir.preparedEdits().expect(request.getOwner(), epochs);
    }
    if (request.hasManifest()) {
      var place = ManifestLocation.decode(request.getManifest());
      attempt(() -> heir.prepared().prepare(request.getOwner(), place, epochs), () -> {});
    }
    if (request.hasSealed()) {
      RecoveryWire.decode(request.getSealed()).readAhead(heir);
    }
    cacheEndsOf(request.getFilesList().stream().map(ControlWire::decodeFile).toList());
  }

  void cacheEndsOf(List<FileRef> files) {
    for (FileRef file : files.subList(0, Math.min(files.size(), MOST_FILES_AT_ONCE))) {
      if (room.tryAcquire()) {
        attempt(() -> SortedFile.open(context.storage(), context.cache(), file), room::release);
      }
    }
  }

  private void attempt(Runnable read, Runnable afterwards) {
    heir.lifetime()
        .start(
            "prepare-shard",
            () -> {
              try {
                read.run();
              } catch (RuntimeException e) {
                // An owner that lives may have replaced the file.
                log.debug("Could not read ahead: {}", e.toString());
              }
              afterwards.run();
            });
  }
}
