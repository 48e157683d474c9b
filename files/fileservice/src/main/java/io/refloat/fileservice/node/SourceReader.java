package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.Frames;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.fileservice.segment.WireBytes;
import io.refloat.protocol.Address;
import io.refloat.protocol.ByteViews;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.FetchRequest;
import io.refloat.protocol.files.ReadReply;
import io.refloat.protocol.files.ReadRequest;
import io.refloat.protocol.files.Source;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Reads what a fetch needs from other nodes. One that is late is joined by the next. Thread-safe.
 */
final class SourceReader {
  static final int READ_BYTES = 1 << 20;

  private final Environment environment;
  private final Timeouts timeouts;
  private final Network network;

  /** When each node was last late. It is asked last for a while. */
  private final Map<String, Long> lateAtNanos = new ConcurrentHashMap<>();

  SourceReader(Environment environment, Timeouts timeouts, Network network) {
    this.environment = environment;
    this.timeouts = timeouts;
    this.network = network;
  }

  /**
   * The next frames. A source that fails goes to the back of {@code sources}: it may yet be the one
   * that has a later part whole.
   */
  Frames readAfter(FrameRange have, FetchRequest fetch, List<Source> sources)
      throws InterruptedIOException {
    lateAtNanos.values().removeIf(at -> environment.since(at).compareTo(timeouts.giveUp()) > 0);
    sources.sort(Comparator.comparing(it -> lateAtNanos.containsKey(it.getNode())));
    var read = new Read(have, fetch, sources);
    try {
      return read.run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is shutting down");
    } finally {
      read.calls.values().forEach(call -> call.cancel(false));
    }
  }

  private final class Read {
    private final FrameRange have;
    private final FetchRequest fetch;
    private final SegmentId segment;
    private final List<Source> sources;
    private final Map<Source, CompletableFuture<ReadReply>> calls = new LinkedHashMap<>();
    private final List<String> failures = new ArrayList<>();

    Read(FrameRange have, FetchRequest fetch, List<Source> sources) {
      this.have = have;
      this.fetch = fetch;
      this.segment = SegmentId.of(fetch.getSegment());
      this.sources = sources;
    }

    Frames run() throws InterruptedException {
      var unasked = new ArrayList<>(sources);
      while (!unasked.isEmpty() || !calls.isEmpty()) {
        if (!unasked.isEmpty()) {
          calls.computeIfAbsent(unasked.removeFirst(), this::ask);
        }
        awaitAny();
        for (Source source : List.copyOf(calls.keySet())) {
          Optional<Frames> frames = takeAnswerOf(source);
          if (frames.isPresent()) {
            return frames.get();
          }
        }
      }
      throw FileNodeErrors.noSource(segment, failures);
    }

    private CompletableFuture<ReadReply> ask(Source source) {
      Address address = Address.parse(source.getAddress());
      var request =
          ReadRequest.newBuilder()
              .setNode(source.getNode())
              .setSegment(fetch.getSegment())
              .setOffset(have.length())
              .setLimit(fetch.getLength())
              .setMaxBytes(READ_BYTES)
              .build();
      return fetch.getPatient()
          ? timeouts
              .patience()
              .call(environment, time -> network.call(address, WireBytes.READ, request, time))
          : network.call(address, WireBytes.READ, request, timeouts.call());
    }

    private void awaitAny() throws InterruptedException {
      try {
        environment.await(
            CompletableFuture.anyOf(calls.values().toArray(CompletableFuture<?>[]::new)),
            timeouts.late());
      } catch (ExecutionException _) {
        // It is taken like any other answer.
      } catch (TimeoutException _) {
        calls.keySet().forEach(it -> lateAtNanos.put(it.getNode(), environment.nanos()));
      }
    }

    private Optional<Frames> takeAnswerOf(Source source) {
      CompletableFuture<ReadReply> call = calls.get(source);
      if (call == null || !call.isDone()) {
        return Optional.empty();
      }
      calls.remove(source);
      if (call.isCompletedExceptionally()) {
        failures.add(source.getNode() + ": " + call.handle((_, why) -> String.valueOf(why)).join());
      } else {
        Frames frames =
            Frames.validPrefix(segment, have.nextNumber(), ByteViews.of(call.join().getFrames()));
        if (!frames.range().isEmpty()) {
          return Optional.of(frames);
        }
        failures.add(source.getNode() + ": damaged frames");
      }
      sources.remove(source);
      sources.add(source);
      return Optional.empty();
    }
  }
}
