package io.refloat.shard;

import io.refloat.shard.model.FileRef;
import io.refloat.storage.StoragePath;
import java.util.List;

/**
 * The result of a flush or compaction, to be recorded by the coordinator as one step.
 *
 * @param removed no read uses these any more
 * @param flushedThrough the files now hold every edit of this epoch up to this counter
 * @param inheritanceFlushed and every inheritance with which the shard was opened
 * @param abandoned begun in this epoch, and never to be added
 */
public record FileChange(
    List<FileRef> added,
    List<FileRef> removed,
    long flushedThrough,
    boolean inheritanceFlushed,
    List<StoragePath> abandoned) {}
