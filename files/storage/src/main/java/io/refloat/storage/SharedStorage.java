package io.refloat.storage;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.clock.ClockReading;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Replicated storage that every node can reach. Safe to use from any thread.
 *
 * <p>Calls block for a bounded time and fail with a {@link StorageException}. After {@code
 * UNAVAILABLE} the call may have taken effect, or may yet. No call ever returns wrong bytes, or
 * takes "cannot tell" for "absent". Files and logs share one space of names.
 */
public interface SharedStorage extends AutoCloseable {
  /**
   * What tells this storage, and so the cluster that lives on it, from every other. It is never 0,
   * is drawn at random when the storage is new, and is kept in it for good. Once any other call of
   * this client has been answered, this one neither blocks nor fails.
   */
  long clusterId();

  /**
   * Where this client looks for the storage, if it can say. Two that have an address in common mean
   * the same one, which can so be told before it has answered. Never blocks.
   */
  default List<String> addresses() {
    return List.of();
  }

  /**
   * How much room is left, as of the last second or so. Never blocks, and is cheap enough to ask
   * for each request. {@link StorageSpace#AMPLE} until the storage has been heard from.
   */
  default StorageSpace space() {
    return StorageSpace.AMPLE;
  }

  /** What this client has read since it was made, if it counts that. Never blocks. */
  default ReadTotals readTotals() {
    return ReadTotals.NONE;
  }

  /** No more than this many bytes of new files would fit before storage is full. It may block. */
  default long measureRoom() {
    return Long.MAX_VALUE;
  }

  /** The same for files that make room, and so may use the reserve. It may block. */
  default long measureRoomWithReserve() {
    return measureRoom();
  }

  /** Begins a file, which nobody can see until {@link FileWriter#commit}. */
  FileWriter createFile(StoragePath path);

  /** The same, with its copies on that side of the nodes as far as can be. */
  default FileWriter createFile(StoragePath path, Side side) {
    return createFile(path);
  }

  /** Opens a committed file, or fails with {@code NOT_FOUND}. */
  FileReader openFile(StoragePath path);

  /**
   * Opens the very file for which {@code locator} was issued, and looks its name up only if the
   * copies have moved. Once that file is deleted it is {@code NOT_FOUND}, here or from the reader,
   * though its bytes may still be read for a while. A later file of the same name is never read.
   */
  FileReader openFile(StoragePath path, Locator locator);

  /**
   * Creates an empty log and returns its only writer ever. Fails with {@code ALREADY_EXISTS} if the
   * name is taken, as it is by a log that was fenced before it was created.
   */
  LogWriter createLog(StoragePath path);

  /** The same, with its copies on that side of the nodes as far as can be. */
  default LogWriter createLog(StoragePath path, Side side) {
    return createLog(path);
  }

  /**
   * Reads a live or fenced log from entry {@code from} on. A missing log is {@code NOT_FOUND} and a
   * trimmed entry {@code TRIMMED}, here or from the reader: never the end of the log.
   */
  LogReader readLog(StoragePath path, long from);

  /**
   * Reads a span of a fenced log, or a {@linkplain FencedLog.Span#part part} of one, and then ends.
   * No other entries are fetched. The span's locator works as a file's does.
   */
  LogReader readSpan(StoragePath path, FencedLog.Span span);

  /**
   * Ends a log for good. Once this returns, no append that is not in the result is ever
   * acknowledged, every append that was acknowledged is in it (unless trimmed), and every caller
   * gets the same result. Appends that were in flight may be in it or not, but it has no gaps.
   * Fencing a name that is free leaves an empty, fenced log there. A fence that cannot finish
   * fails, and the caller must try again before it relies on it.
   */
  FencedLog fenceLog(StoragePath path);

  /**
   * Fences a log that must exist. A missing one is {@code NOT_FOUND}, and its name stays free. The
   * caller must know that nobody is deleting it.
   */
  default FencedLog fenceExistingLog(StoragePath path) {
    if (!list(path.name(), "", 1).contains(path)) {
      throw new StorageException(
          StorageException.Reason.NOT_FOUND, "cannot fence " + path + ": it is missing");
    }
    return fenceLog(path);
  }

  /**
   * Does what it can of a fence's work beforehand, for a log whose writer has probably died. A
   * writer that lives goes on after a moment. Returns spans that no fence will change, so that they
   * may be read ahead; the log may have any number of further entries. Storage may do nothing.
   */
  default List<FencedLog.Span> prepareFence(StoragePath path) {
    return List.of();
  }

  /**
   * Up to {@code limit} committed files and logs whose names begin with {@code prefix} and sort
   * after {@code after} (empty for the first page), in order of name.
   */
  List<StoragePath> list(String prefix, String after, int limit);

  /**
   * Up to {@code limit} files and logs that are listed but cannot be read, in order of name from
   * after {@code after}. Storage that cannot tell gives none.
   */
  default List<LostData> listLost(String after, int limit) {
    return List.of();
  }

  /**
   * Why a {@linkplain #salvageLog salvage} of a lost log could not be sure to stop its writer, if
   * it could not. It then fails until that changes, or an operator says that the writer is off.
   */
  default Optional<String> whyWriterMayGoOn(StoragePath log) {
    return Optional.empty();
  }

  /**
   * Records, durably, that an operator gives up those of the consent's nodes which hold {@linkplain
   * #listLost lost} parts of the paths. Salvage passes over no other node: it fails until that one
   * answers, or a later call gives it up too. Nor does it take such a part of a log for whole if it
   * leaves the list: it fails until that can be read, or is listed again.
   */
  default void acceptLoss(Set<StoragePath> paths, LossConsent consent) {}

  /**
   * Those of the paths that were {@linkplain LostData#cutOff cut short} leave the list of losses,
   * and the copies that have more of them may be deleted.
   */
  default void acceptCutOff(Set<StoragePath> paths) {}

  /**
   * The nodes that are no longer waited for. Whoever salvages asks first, and begins again if one
   * of them {@linkplain #hasAnyReturned has returned} before the result is recorded.
   */
  default Set<String> silentNodes() {
    return Set.of();
  }

  default boolean hasAnyReturned(Set<String> silent) {
    return !silent.isEmpty() && !silentNodes().containsAll(silent);
  }

  /**
   * Fences a {@linkplain #listLost lost} log as well as can be, and returns all of it that live
   * disks still have, which may include trimmed entries. Acknowledged entries may be missing, at
   * the end or between two spans, and are then gone for good. So only an operator may ask for this,
   * unless the log is fenced already. A missing log has no entries, and its name stays free. It may
   * block for a minute, until a writer that it cannot reach has stopped.
   */
  default FencedLog salvageLog(StoragePath path) {
    return list(path.name(), "", 1).contains(path) ? fenceLog(path) : FencedLog.NOTHING;
  }

  /**
   * All that live disks still have of a {@linkplain #listLost lost} file, in order, with a gap
   * between each two stretches. A file that is not lost is given whole, and a missing one not at
   * all.
   */
  default List<FileRemains> salvageFile(StoragePath path) {
    return list(path.name(), "", 1).contains(path) ? FileRemains.allOf(openFile(path)) : List.of();
  }

  /**
   * Deletes a file or log, if it is there. A live log is fenced first, so its writer is never
   * acknowledged again, even if the name is used again. Of a {@linkplain #listLost lost} log, only
   * the parts that can be reached are fenced.
   */
  void delete(StoragePath path);

  /** Like a {@link #delete} of each, in far fewer calls. If it fails, any of them may be gone. */
  default void deleteAll(List<StoragePath> paths) {
    paths.forEach(this::delete);
  }

  /** The value of a counter, which starts at 0, only goes up and can never be deleted. */
  long generation(String counter);

  /**
   * Raises a counter from {@code expected} to {@code expected + 1}. Of all callers with the same
   * {@code expected}, at most one ever gets true.
   */
  boolean advanceGeneration(String counter, long expected);

  /**
   * Fails unless calls by name are being answered. A client that has had an answer within the last
   * second or two need not ask again.
   */
  default void probe() {
    generation("probe");
  }

  /**
   * Asks up to so many of the nodes that hold the data for their clocks. They are spread over
   * machines, and are the same for every caller. Never blocks. Storage that cannot tell gives none.
   */
  default List<CompletableFuture<ClockReading>> readClocks(int most) {
    return List.of();
  }

  /** The same of every node that it knows, also those that hold no data or seem dead. */
  default List<CompletableFuture<ClockReading>> readEveryClock() {
    return readClocks(Integer.MAX_VALUE);
  }

  /** Every node that is or may again be part of it. Storage that is not Refloat's own has none. */
  default List<StorageNode> nodes() {
    return List.of();
  }

  /** Those of its {@link #nodes} whose racks this client has heard of. Never blocks. */
  default List<StorageNode> knownNodes() {
    return List.of();
  }

  /** Where its copies lie, if it can say. Never blocks. */
  default Optional<CopyMap> copyMap() {
    return Optional.empty();
  }

  /** Says, in place of any earlier hint, which nodes not to wait for. Never blocks. */
  default void hint(SilentNodes silent) {}

  /** Records durably that {@code version} is active, which its {@link #nodes} then soon learn. */
  default void activate(ClusterVersion version) {}

  /** Lets go of this client's resources. What it has stored stays. */
  @Override
  void close();
}
