package io.refloat.shard;

import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.Inheritance;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.LogPiece;
import java.util.List;

/**
 * A shard's record, as the coordinator gave it.
 *
 * @param files in any order
 * @param pieces those of each epoch in the order of their edits
 * @param inheritances in any order. They are flushed together with the pieces
 * @param replayMemoryBytes replayed edits beyond this much are spilled to sorted files, which are
 *     reported with the first flush
 */
public record Opening(
    Epoch epoch,
    KeyRange range,
    List<FileRef> files,
    List<LogPiece> pieces,
    List<Inheritance> inheritances,
    long replayMemoryBytes) {}
