package io.refloat.coordinator.state;

import io.refloat.protocol.StorageLayout;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.InlineSpans;
import java.util.List;
import java.util.stream.Stream;

/**
 * The fenced log of a dead server, for as long as some shard has a {@link UnflushedWalRef} in it.
 * Until then it is the only durable copy of those edits.
 *
 * @param tail the entries that heirs must look through, in order. Only if it {@link #hasHoles} may
 *     some be missing
 * @param salvages the operations by which an operator has given up some of it, or of its runs
 * @param lostRuns the numbers of the files of runs that they have given up
 */
public record FencedWalState(
    IncarnationId server, List<Span> tail, List<Long> salvages, List<Long> lostRuns) {
  public FencedWalState {
    tail = List.copyOf(tail);
    salvages = List.copyOf(salvages);
    lostRuns = List.copyOf(lostRuns);
  }

  /** One that has lost nothing. */
  public FencedWalState(IncarnationId server, List<Span> tail) {
    this(server, tail, List.of(), List.of());
  }

  public String path() {
    return StorageLayout.serverLog(server.value());
  }

  /** Whether it stands for the last edits of shards that were closed. Storage has no such log. */
  public boolean isHandover() {
    return isInline() || StorageLayout.isClosingCheckpoint(server.value());
  }

  /** Whether it is a handover whose edits are here, and not in a checkpoint. */
  public boolean isInline() {
    return tail.size() == 1 && InlineSpans.entryOf(tail.getFirst()).isPresent();
  }

  /** Whether heirs must bear with edits that are missing. */
  public boolean hasHoles() {
    return !salvages.isEmpty();
  }

  public Stream<String> lostRunPaths() {
    return lostRuns.stream().map(file -> StorageLayout.aheadFile(server.value(), file));
  }

  /** Without the entries before {@code entry}, which may lie outside it on either side. */
  FencedWalState from(long entry) {
    return withTail(
        tail.stream()
            .filter(span -> span.end() > entry)
            .map(span -> span.first() < entry ? span.part(entry, span.end()) : span));
  }

  /** Without the entries from {@code entry} on. */
  FencedWalState until(long entry) {
    return withTail(
        tail.stream()
            .filter(span -> span.first() < entry)
            .map(span -> span.end() > entry ? span.part(span.first(), entry) : span));
  }

  /** Entries before {@code tailEntry} are wanted only in place of lost runs. */
  FencedWalState after(ClusterChange.LogSalvaged salvage, long tailEntry) {
    var left = new FencedWalState(server, salvage.left());
    List<Long> lost =
        Stream.concat(lostRuns.stream(), salvage.lostRuns().stream()).distinct().toList();
    List<Span> early = lost.isEmpty() ? List.of() : left.until(tailEntry).tail;
    List<Span> late = (salvage.tailGivenUp() ? left : this).from(tailEntry).tail;
    return new FencedWalState(
        server,
        Stream.concat(early.stream(), late.stream()).toList(),
        Stream.concat(salvages.stream(), Stream.of(salvage.operation())).toList(),
        lost);
  }

  private FencedWalState withTail(Stream<Span> spans) {
    return new FencedWalState(server, spans.toList(), salvages, lostRuns);
  }

  public long tailBytes() {
    return tail.stream().mapToLong(Span::bytes).sum();
  }
}
