package io.refloat.fileservice.node;

import com.google.common.io.Closer;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.refloat.environment.Callbacks;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.fileservice.segment.Frames;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.BufferShares;
import io.refloat.protocol.TrackedReply;
import io.refloat.protocol.files.ReadManyReply;
import io.refloat.protocol.files.ReadManyReply.Result;
import io.refloat.protocol.files.ReadManyRequest;
import io.refloat.protocol.files.ReadReply;
import io.refloat.protocol.files.ReadRequest;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Serves reads. The disk is often quicker than the network, so the replies that have yet to leave
 * are counted, and past a bound readers are sent to another copy.
 */
final class ReadCalls implements AutoCloseable {
  private static final int MAX_REPLY_BYTES = 4 << 20;

  /** They wait outside the heap, but are made in it. */
  private static final long MAX_UNSENT_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 3, BufferShares.UNSENT);

  private static final int THREADS = 16;

  /** About what handing the rest of a call to other threads costs on a busy machine. */
  private static final Duration QUICK = Duration.ofMillis(1);

  /** Well within the shortest timeout that a caller can have. */
  private static final Duration LONGEST_BATCH = Duration.ofMillis(500);

  /**
   * After this the reader gets the frames that were reached, and its next call goes on from them.
   */
  private static final Duration LONGEST_SEEK = Duration.ofMillis(500);

  private final Environment environment;
  private final String name;
  private final CopyFolder folder;
  private final DamageSearches searches;
  private final Scrubber scrubber;
  private final DiskThreads threads;
  private final AtomicLong unsentBytes = new AtomicLong();

  ReadCalls(
      Environment environment,
      String name,
      CopyFolder folder,
      DamageSearches searches,
      Scrubber scrubber) {
    this.threads = new DiskThreads(environment, "read", THREADS);
    this.environment = environment;
    this.name = name;
    this.folder = folder;
    this.searches = searches;
    this.scrubber = scrubber;
  }

  void readOne(ReadRequest request, StreamObserver<ReadReply> observer) {
    answer(
        observer,
        () -> {
          try (var copies = new OpenCopies()) {
            return read(request, copies);
          }
        });
  }

  CompletableFuture<ReadManyReply> readMany(ReadManyRequest request) {
    var reply = new TrackedReply<ReadManyReply>();
    var lastStart = Deadline.after(environment, LONGEST_BATCH);
    Callbacks.whenDone(
        threads
            .answer(() -> readWhileQuick(request, reply.sent()))
            .thenCompose(first -> readRest(request, first, lastStart))
            .thenApply(all -> ReadManyReply.newBuilder().addAllResults(all).build()),
        (read, failure) -> {
          if (read != null) {
            reply.complete(counted(read, reply.sent()));
          } else {
            reply.completeExceptionally(failure);
          }
        });
    return reply;
  }

  boolean isBusy() {
    return threads.isBusy();
  }

  @Override
  public void close() {
    threads.close();
  }

  private <R extends MessageLite> void answer(
      StreamObserver<R> observer, DiskThreads.Work<R> work) {
    var caller = (ServerCallStreamObserver<R>) observer;
    var over = new CompletableFuture<Boolean>();
    caller.setOnCloseHandler(() -> over.complete(true));
    caller.setOnCancelHandler(() -> over.complete(false));
    threads
        .answer(() -> serve(work, over))
        .whenComplete(
            (reply, failure) -> {
              if (failure != null) {
                caller.onError(Status.fromThrowable(failure).asRuntimeException());
              } else {
                caller.onNext(reply);
                caller.onCompleted();
              }
            });
  }

  private <R extends MessageLite> R serve(DiskThreads.Work<R> work, CompletableFuture<Boolean> over)
      throws IOException {
    requireRoom(over);
    return counted(work.run(), over);
  }

  private void requireRoom(CompletableFuture<Boolean> over) {
    if (over.isDone() || unsentBytes.get() > MAX_UNSENT_BYTES) {
      throw FileNodeErrors.unavailable("too many replies are waiting to be sent");
    }
  }

  private <R extends MessageLite> R counted(R reply, CompletableFuture<Boolean> over) {
    long size = reply.getSerializedSize();
    unsentBytes.addAndGet(size);
    over.thenRun(() -> unsentBytes.addAndGet(-size));
    return reply;
  }

  /**
   * At least one, so that every call gets somewhere. From the page cache they are all done here.
   */
  private List<Result> readWhileQuick(ReadManyRequest request, CompletableFuture<Boolean> over)
      throws IOException {
    requireRoom(over);
    long bytes = 0;
    for (ReadRequest read : request.getReadsList()) {
      bytes += Math.clamp(read.getLimit() - read.getOffset(), 0, MAX_REPLY_BYTES + 1);
    }
    if (bytes > MAX_REPLY_BYTES) {
      throw Status.INVALID_ARGUMENT
          .withDescription("the reads of one call may take at most 4 MiB")
          .asRuntimeException();
    }
    var results = new ArrayList<Result>();
    long start = environment.nanos();
    try (var copies = new OpenCopies()) {
      for (ReadRequest read : request.getReadsList()) {
        results.add(resultOf(read, copies).build());
        if (environment.nanos() - start > QUICK.toNanos()) {
          break;
        }
      }
    }
    return results;
  }

  private CompletableFuture<List<Result>> readRest(
      ReadManyRequest request, List<Result> first, Deadline lastStart) {
    int count = request.getReadsCount();
    return first.size() == count
        ? CompletableFuture.completedFuture(first)
        : new ReadBatch(threads, i -> resultOf(request.getReads(i)), first, count, lastStart)
            .run(Math.min(count - first.size(), THREADS));
  }

  private Result resultOf(ReadRequest request) {
    try (var copies = new OpenCopies()) {
      return resultOf(request, copies).build();
    } catch (IOException e) {
      return failed(FileNodeErrors.diskFailed(e).getStatus()).build();
    }
  }

  private ReadManyReply.Result.Builder resultOf(ReadRequest request, OpenCopies copies) {
    try {
      return ReadManyReply.Result.newBuilder().setReply(read(request, copies));
    } catch (IOException e) {
      return failed(FileNodeErrors.diskFailed(e).getStatus());
    } catch (StatusRuntimeException e) {
      return failed(e.getStatus());
    }
  }

  private static ReadManyReply.Result.Builder failed(Status status) {
    return ReadManyReply.Result.newBuilder()
        .setCode(status.getCode().value())
        .setDescription(Objects.requireNonNullElse(status.getDescription(), ""));
  }

  private ReadReply read(ReadRequest request, OpenCopies copies) throws IOException {
    FileNodeErrors.checkAddressee(name, request.getNode());
    if (request.getOffset() < 0 || request.getLimit() <= request.getOffset()) {
      throw Status.INVALID_ARGUMENT
          .withDescription("a read needs an offset below its limit")
          .asRuntimeException();
    }
    return read(SegmentId.of(request.getSegment()), request, copies);
  }

  private ReadReply read(SegmentId segment, ReadRequest request, OpenCopies copies)
      throws IOException {
    int maxBytes = Math.clamp(request.getMaxBytes(), 0, MAX_REPLY_BYTES);
    try {
      CopyFile file = copies.open(segment, request.getSkipBelow() != 0);
      long offset =
          request.getSkipBelow() == 0
              ? request.getOffset()
              : file.seek(
                  request.getOffset(),
                  request.getLimit(),
                  request.getSkipBelow(),
                  Deadline.after(environment, LONGEST_SEEK));
      Frames frames =
          file.read(offset, request.getLimit(), maxBytes, Frames.ANY_NUMBER)
              .below(request.getStopAt() == 0 ? Long.MAX_VALUE : request.getStopAt());
      if (!frames.range().isEmpty()) {
        return ReadReply.newBuilder()
            .setFrames(UnsafeByteOperations.unsafeWrap(frames.bytes()))
            .setSkipped(offset - request.getOffset())
            .build();
      }
      if (!file.unreadablePages().isEmpty()) { // which may pass, and so is no damage
        throw new IOException(
            "segment " + segment + " cannot be read at " + file.unreadablePages().first());
      }
    } catch (IOException e) {
      scrubber.suspect(segment);
      throw e;
    }
    scrubber.suspect(segment);
    throw FileNodeErrors.damaged(segment, request.getOffset());
  }

  /** The copies that one call has open. An heir's hundreds of reads are of a few of them. */
  private final class OpenCopies implements Closeable {
    private static final int MOST_OPEN = 16;

    private final Map<SegmentId, CopyFile> bySegment = new HashMap<>();
    private final Closer all = Closer.create();
    private int count;

    CopyFile open(SegmentId segment, boolean toSeek) throws IOException {
      CopyFile known = toSeek ? null : bySegment.get(segment);
      if (known != null) {
        return known;
      }
      if (++count % MOST_OPEN == 0) {
        close();
      }
      CopyFile file =
          all.register(
              (toSeek ? searches.open(segment) : folder.openToRead(segment)).passingErrors());
      bySegment.put(segment, file);
      return file;
    }

    @Override
    public void close() throws IOException {
      bySegment.clear();
      all.close();
    }
  }
}
