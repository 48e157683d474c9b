package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import io.refloat.fileservice.lengths.UnrecordedLengths;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.SegmentId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copies: their files, together with what memory knows of them. Thread-safe. */
final class CopyStore {
  private static final Logger log = LoggerFactory.getLogger(CopyStore.class);

  /** One great sync would hold up every log on the disk, even where somebody waits for it. */
  static final int URGENT_SYNC_EVERY_BYTES = 8 << 20;

  private static final Duration SHUN_AFTER_FAILURE = Duration.ofSeconds(2);

  private final Environment environment;
  private final CopyFolder folder;
  private final RandomGenerator tokens;
  private final Map<SegmentId, LiveCopy> live = new ConcurrentHashMap<>();
  private final UnrecordedLengths unrecorded;
  private final Map<SegmentId, Long> damagedAt = new ConcurrentHashMap<>();
  private final Set<SegmentId> syncFailed = ConcurrentHashMap.newKeySet();

  /** The copies that this process has written again. An earlier one's syncs may have failed. */
  private final Set<SegmentId> rewritten = ConcurrentHashMap.newKeySet();

  /** The copies whose file a stream of appends has open. */
  private final Set<SegmentId> streamed = ConcurrentHashMap.newKeySet();

  private volatile Consumer<SegmentId> onChange = _ -> {};
  private volatile long shunnedUntilNanos;
  private final AtomicInteger lostBuckets = new AtomicInteger();

  CopyStore(Environment environment, CopyFolder folder) {
    this.environment = environment;
    this.folder = folder;
    this.unrecorded = new UnrecordedLengths();
    this.tokens = environment.secureRandom();
    this.shunnedUntilNanos = environment.nanos();
    folder.whenBucketIsGone(this::loseBucket);
  }

  /** Only the catalog knows what it held. A writer must not go on in a file that has no name. */
  private void loseBucket(int bucket) {
    log.warn("Bucket {} has been removed. Any copies that it held will be made again", bucket);
    live.keySet().stream()
        .filter(it -> CopyFolder.isInBucket(it, bucket))
        .sorted(Comparator.comparingLong(SegmentId::random))
        .forEach(this::forget);
    lostBuckets.incrementAndGet();
  }

  /** How many have been removed from outside since this process started. */
  int lostBuckets() {
    return lostBuckets.get();
  }

  /**
   * Makes an empty copy and returns its token. A log's is durable, so "missing" means a bad disk.
   */
  long create(SegmentId segment, boolean forLog) throws IOException {
    try (CopyFile file = folder.create(segment)) {
      if (forLog) {
        file.sync();
        folder.syncName(segment);
      }
    } catch (FileAlreadyExistsException e) {
      throw e;
    } catch (IOException e) {
      writeFailed(e);
      throw e;
    }
    var copy = new LiveCopy(tokens.nextLong(), forLog);
    LiveCopy earlier = live.put(segment, copy);
    if (earlier != null) {
      earlier.revoke();
    }
    return copy.token();
  }

  Optional<LiveCopy> live(SegmentId segment) {
    return Optional.ofNullable(live.get(segment));
  }

  /** Tells {@code listener} of each copy that is deleted or found damaged. */
  void whenChanged(Consumer<SegmentId> listener) {
    onChange = listener;
  }

  void streamOpened(SegmentId segment) {
    streamed.add(segment);
  }

  void streamClosed(SegmentId segment) {
    streamed.remove(segment);
  }

  /** Whether no append can touch a copy any more, if its token is gone. */
  boolean isAtRest(SegmentId segment) {
    return !streamed.contains(segment);
  }

  UnrecordedLengths unrecorded() {
    return unrecorded;
  }

  /** Destroys the token, and stops being a witness. */
  void forget(SegmentId segment) {
    LiveCopy copy = live.remove(segment);
    if (copy != null) {
      copy.revoke();
    }
  }

  /**
   * Reads a whole copy, and makes what it finds durable: a killed process leaves unsynced bytes.
   */
  Survey survey(SegmentId segment) throws IOException {
    try (CopyFile file = folder.open(segment)) {
      var said = new LongAccumulator(Math::max, 0);
      FrameRange valid = file.scan(0, Long.MAX_VALUE, it -> said.accumulate(it.acknowledgedEnd()));
      makeDurable(segment, file, URGENT_SYNC_EVERY_BYTES, bytes -> {});
      long acknowledged = unrecorded.lengthOf(segment) >= valid.length() ? valid.end() : said.get();
      return new Survey(valid, file.isDamagedAt(valid.length()), acknowledged);
    }
  }

  /** Syncs a copy, and remembers if that fails. */
  void sync(SegmentId segment, CopyFile file) throws IOException {
    try {
      file.sync();
    } catch (IOException e) {
      syncFailed.add(segment);
      throw e;
    }
  }

  /**
   * Makes durable all that can be read of a copy. A failed sync leaves pages that read well, are
   * not on the disk, and are skipped by every later sync unless they are written again. They
   * outlast a restart, and a failing disk is no place to note them, so every such copy is suspect.
   */
  void makeDurable(SegmentId segment, CopyFile file, int syncEvery, IntConsumer pace)
      throws IOException {
    sync(segment, file);
    if (syncFailed.contains(segment)) {
      rewrite(segment, file, syncEvery, pace);
    } else if (!live.containsKey(segment) && !rewritten.contains(segment)) {
      rewriteIfThereIsRoom(segment, file, syncEvery, pace);
    }
    folder.syncName(segment);
  }

  private void rewrite(SegmentId segment, CopyFile file, int syncEvery, IntConsumer pace)
      throws IOException {
    FrameRange done = FrameRange.EMPTY;
    FrameRange more = file.rewriteAfter(done, syncEvery);
    while (!more.isEmpty()) {
      sync(segment, file);
      pace.accept((int) more.length());
      done = done.plus(more);
      more = file.rewriteAfter(done, syncEvery);
    }
    syncFailed.remove(segment);
    rewritten.add(segment);
  }

  /** Some file systems need room even to overwrite, and a mere suspicion must not stop a fence. */
  private void rewriteIfThereIsRoom(
      SegmentId segment, CopyFile file, int syncEvery, IntConsumer pace) throws IOException {
    try {
      rewrite(segment, file, syncEvery, pace);
    } catch (IOException e) {
      if (syncFailed.contains(segment) || !folder.disk().isForLackOfRoom(e)) {
        throw e;
      }
    }
  }

  /**
   * Verifies a copy, and returns how many bytes it can serve. A witness that finds its bytes
   * damaged steps down, or a sealer would for ever choose a length that nobody can supply.
   */
  long verify(SegmentId segment, IntConsumer pace) throws IOException {
    Optional<LiveCopy> copy = live(segment);
    long promised = copy.map(known -> known.synced().length()).orElse(0L);
    boolean growing = copy.isPresent() && !copy.get().isRevoked();
    long size = unpaddedSize(segment);
    long valid;
    try (CopyFile file = folder.openToRead(segment)) {
      valid = file.scan(Long.MAX_VALUE, pace).length();
    } catch (ClosedByInterruptException e) {
      throw e;
    } catch (IOException e) {
      valid = 0; // missing or unreadable
      size = folder.size(segment);
    }
    if (valid < promised) {
      forget(segment);
    }
    if (valid < size && (!growing || valid < promised)) {
      damagedAt.put(segment, valid);
      onChange.accept(segment);
    }
    return valid;
  }

  /** The copy has been replaced, or verified as far as anyone needs it. */
  void markSound(SegmentId segment) {
    damagedAt.remove(segment);
  }

  boolean isDamaged(SegmentId segment) {
    return damagedAt.containsKey(segment);
  }

  void delete(SegmentId segment) throws IOException {
    forget(segment);
    folder.delete(segment);
    onChange.accept(segment);
    syncFailed.remove(segment);
    rewritten.remove(segment);
    damagedAt.remove(segment);
  }

  /**
   * The copies in one bucket, and the most that each can serve. If it cannot be listed there are
   * none, so that repair has each of them verified.
   */
  Map<SegmentId, Long> lengths(int bucket) {
    var lengths = new HashMap<SegmentId, Long>();
    for (SegmentId segment : listOrNone(bucket)) {
      lengths.put(
          segment,
          Math.min(unpaddedSize(segment), damagedAt.getOrDefault(segment, Long.MAX_VALUE)));
    }
    return lengths;
  }

  private List<SegmentId> listOrNone(int bucket) {
    try {
      return folder.list(bucket);
    } catch (IOException | UncheckedIOException e) {
      log.warn("Cannot list bucket {}: {}", bucket, e.toString());
      return List.of();
    }
  }

  /**
   * Counting padding would let an old disk pass for whole. Leaving out zeros that are really a
   * frame's only has the copy verified.
   */
  private long unpaddedSize(SegmentId segment) {
    long size = folder.size(segment);
    if (size <= Preallocation.STEP_BYTES || size % Preallocation.PAGE_BYTES != 0) {
      return size;
    }
    try (CopyFile file = folder.openToRead(segment)) {
      return file.unpaddedSize();
    } catch (IOException e) {
      return 0; // missing or unreadable
    }
  }

  /** Keeps new segments away for a while, unless the disk is only full: logs must go on there. */
  void writeFailed(IOException failure) {
    log.warn("A write to the disk failed: {}", failure.toString());
    if (!folder.disk().explains(failure)) {
      shunnedUntilNanos = environment.nanos() + SHUN_AFTER_FAILURE.toNanos();
    }
  }

  boolean hasFailedLately() {
    return environment.nanos() - shunnedUntilNanos < 0;
  }

  /**
   * The prefix of a copy that verifies, whether frames are certainly lost beyond it, and the entry
   * below which all are known to have been acknowledged.
   */
  record Survey(FrameRange valid, boolean damaged, long acknowledgedEnd) {}
}
