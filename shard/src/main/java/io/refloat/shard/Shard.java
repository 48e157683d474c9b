package io.refloat.shard;

import io.refloat.shard.model.Change;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.Page;
import io.refloat.shard.model.Row;
import io.refloat.shard.model.Scan;
import io.refloat.shard.model.Selection;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One opening of one shard. It has no threads: every method runs on its caller's, and any number of
 * threads may call at once. Ownership, leases, size limits and back-pressure are the host's.
 *
 * <p>Methods that touch storage fail with a {@code StorageException} or a {@code
 * CorruptDataException}, change nothing when they do, and may be called again.
 */
public interface Shard {
  /**
   * Prepares a change and gives its edit to {@link ShardHost#log}, unless its outcome is already
   * known. The future completes, never exceptionally, once the outcome is durable. A condition or
   * an increment sees edits still in flight, and may block on storage; other changes never read.
   */
  CompletableFuture<Outcome> write(Change change);

  /**
   * One row, with no cells if there is none, cut between two columns once it holds {@code
   * maxBytes}. A bad request is an {@code InvalidRequestException}.
   */
  Row get(byte[] row, Selection selection, int maxBytes);

  /** One page of rows. A bad request is an {@code InvalidRequestException}. */
  Page scan(Scan scan);

  /**
   * Writes every edit so far, and the replayed ones, to a sorted file, and reports it to {@link
   * ShardHost#filesChanged}. It first waits for those in flight to be applied. Does nothing if
   * there are none. Flushes take turns; writes, reads and a compaction go on meanwhile.
   *
   * @throws CancellationException if the shard is abandoned
   */
  void flush() throws InterruptedException;

  /** Whether {@link #compact} would do anything. Cheap. */
  boolean needsCompaction();

  /**
   * Merges some files into one, if that is worth doing, waits until no read uses them, and reports
   * to {@link ShardHost#filesChanged}. Compactions take turns.
   *
   * @param cancelled asked every few cells
   * @throws CancellationException if cancelled, or if the shard is abandoned
   */
  void compact(BooleanSupplier cancelled) throws InterruptedException;

  /** Answers every later change with {@code NotServing}, so that the next flush is the last. */
  void stopWrites();

  /**
   * Gives the shard up, as when its log has failed: changes in flight become {@code Uncertain},
   * later ones {@code NotServing}, and flushes and compactions are cancelled. Never blocks.
   */
  void abandon();

  /** Cheap, and takes no lock. */
  ShardUsage usage();
}
