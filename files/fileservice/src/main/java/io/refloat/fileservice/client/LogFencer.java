package io.refloat.fileservice.client;

import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.Id;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.FencedLog;
import io.refloat.storage.Locator;
import io.refloat.storage.LogReader;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Ends a log for good, in order to read, salvage or delete it: first the mark, then the seals. */
final class LogFencer {
  private static final Logger logger = LoggerFactory.getLogger(LogFencer.class);
  private static final Duration SLOW_FENCE = Duration.ofMillis(30);

  private final NodeDirectory nodes;
  private final NamespaceClient names;
  private final Retries retries;
  private final FenceCalls fences;
  private final Sealer sealer;
  private final ListedLosses losses;
  private final BiFunction<StoragePath, FencedLog.Span, LogReader> spans;

  /** The preparations that are under way. Each ends with the chain that its seal left, if any. */
  private final Map<StoragePath, CompletableFuture<Optional<SegmentChain>>> preparing =
      new ConcurrentHashMap<>();

  LogFencer(
      NodeDirectory nodes,
      NamespaceClient names,
      Retries retries,
      FenceCalls fences,
      Sealer sealer,
      ListedLosses losses,
      BiFunction<StoragePath, FencedLog.Span, LogReader> spans) {
    this.nodes = nodes;
    this.names = names;
    this.retries = retries;
    this.fences = fences;
    this.sealer = sealer;
    this.losses = losses;
    this.spans = spans;
  }

  FencedLog fence(StoragePath path, boolean mustExist) {
    return retries.call(() -> fenceOnce(path, mustExist)).toFencedLog();
  }

  /** With every segment sealed, the mark is all that is left to do. */
  List<FencedLog.Span> prepare(StoragePath path) {
    var ended = new CompletableFuture<Optional<SegmentChain>>();
    preparing.putIfAbsent(path, ended);
    Optional<SegmentChain> sealed = Optional.empty();
    try {
      sealed =
          fences
              .lookUp(path)
              .map(log -> new SegmentChain(path, log))
              .flatMap(chain -> sealer.seal(chain, chain.open()));
      return sealed.map(chain -> chain.sealedPart().spans()).orElse(List.of());
    } finally {
      preparing.remove(path, ended);
      ended.complete(sealed);
    }
  }

  FencedLog salvage(StoragePath path) {
    return retries.call(() -> salvageOnce(path));
  }

  void delete(SegmentChain chain) {
    if (!chain.isFinal()) {
      dropLostSegments(chain);
    }
    Optional<SegmentChain> fenced =
        chain.isFinal() ? Optional.of(chain) : retries.call(() -> fenceForDeletion(chain.ref()));
    fenced.ifPresent(it -> names.delete(chain.path(), it.log().getId()));
  }

  /** No fence could get past them. The mark comes first, lest their writer go on in another. */
  private void dropLostSegments(SegmentChain doomed) {
    List<Segment> empty =
        losses.of(doomed.path()).stream()
            .filter(doomed.open()::contains)
            .map(it -> OpenSegment.sealed(SegmentId.of(it.getId()), FrameRange.EMPTY, List.of()))
            .toList();
    if (!empty.isEmpty() && fences.markForDeletion(doomed.ref()).isPresent()) {
      names.seal(doomed.ref(), empty);
    }
  }

  private FencedLog salvageOnce(StoragePath path) {
    if (!names.lookUp(path).hasLog()) {
      return FencedLog.NOTHING;
    }
    var marked = new SegmentChain(path, fences.mark(path, false));
    List<Segment> lost = losses.of(path);
    List<Id> lostIds = lost.stream().map(Segment::getId).toList();
    SegmentChain chain = requireFinal(marked, sealer.salvage(marked, lost));
    return chain.withGaps(
        0,
        it ->
            lostIds.contains(it.getId())
                ? SegmentSalvage.of(path, it, nodes, names).frames()
                : List.of(allOf(chain, it)));
  }

  /**
   * What was lost and is no longer listed may have been mended, or just forgotten. Only a read can
   * tell, and one that fails also has it listed again for the next attempt.
   */
  private FrameRange allOf(SegmentChain chain, Segment segment) {
    FrameRange all = SegmentChain.framesOf(segment);
    if (!all.isEmpty() && new GivenUpSegments(names).contains(segment)) {
      Locator locator = Locators.ofSpan(chain.path(), chain.log(), segment);
      var span = new FencedLog.Span(all.first(), all.end(), all.length(), locator);
      try (LogReader reader = spans.apply(chain.path(), span)) {
        LogReader.Next next;
        do {
          next = reader.next(retries.patience());
        } while (!(next instanceof LogReader.End));
      }
    }
    return all;
  }

  private SegmentChain fenceOnce(StoragePath path, boolean mustExist) {
    long start = nodes.environment().nanos();
    Optional<CompletableFuture<Optional<SegmentChain>>> preparation =
        Optional.ofNullable(preparing.get(path));
    var marked = new SegmentChain(path, fences.mark(path, mustExist));
    Duration marking = nodes.environment().since(start);
    SegmentChain sealed =
        marked.isFinal()
            ? marked
            : preparation.flatMap(it -> endedBy(it, marked)).orElseGet(() -> sealRest(marked));
    Duration took = nodes.environment().since(start);
    logger
        .atLevel(took.compareTo(SLOW_FENCE) > 0 ? Level.INFO : Level.DEBUG)
        .log(
            "Fenced {} in {} ms: {} to mark it, and the rest to seal {} segments",
            path,
            took.toMillis(),
            marking.toMillis(),
            marked.open().size());
    return sealed;
  }

  /**
   * A seal that the catalog takes after the mark comes back with the mark, and so ends the fence
   * unless the writer has gone on meanwhile. A second one beside it would only end later.
   */
  private Optional<SegmentChain> endedBy(
      CompletableFuture<Optional<SegmentChain>> preparation, SegmentChain marked) {
    try {
      return nodes
          .environment()
          .await(preparation, nodes.timeouts().late().dividedBy(2))
          .filter(it -> it.isFinal() && it.log().getId().equals(marked.log().getId()));
    } catch (TimeoutException | ExecutionException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StorageException(Reason.UNAVAILABLE, "interrupted while fencing", e);
    }
  }

  /** Empty if somebody else has deleted it. */
  private Optional<SegmentChain> fenceForDeletion(LogRef doomed) {
    return fences
        .markForDeletion(doomed)
        .map(log -> new SegmentChain(doomed.path(), log))
        .map(marked -> marked.isFinal() ? marked : sealRest(marked));
  }

  private SegmentChain sealRest(SegmentChain marked) {
    return requireFinal(marked, sealer.seal(marked, marked.open()));
  }

  private static SegmentChain requireFinal(SegmentChain marked, Optional<SegmentChain> sealed) {
    return sealed
        .filter(SegmentChain::isFinal)
        .orElseThrow(
            () ->
                new StorageException(
                    Reason.UNAVAILABLE,
                    marked.ref()
                        + " was deleted in mid-fence, or the catalog has passed over a seal"));
  }
}
