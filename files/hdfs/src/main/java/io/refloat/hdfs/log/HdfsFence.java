package io.refloat.hdfs.log;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.hdfs.log.LogDirectory.State;
import io.refloat.hdfs.names.HdfsCall;
import io.refloat.hdfs.names.InodeLocator;
import io.refloat.storage.FencedLog;
import io.refloat.storage.Locator;
import io.refloat.storage.StorageException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Fences one log. Every step may be repeated, by anyone. The first to seal it decides its end. */
public record HdfsFence(LogDirectory directory, SegmentRecovery recovery, Environment environment) {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Backoff RETRY = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1));

  public FencedLog fence() throws IOException, InterruptedException {
    return noticingDeletion(() -> describe(seal()));
  }

  /** Reads and writes no segment, so that a damaged log can be deleted too, and on a full disk. */
  public void stopWriterUnlessDeleted() {
    try {
      HdfsCall.about(directory.name(), () -> noticingDeletion(this::stopWriter));
    } catch (StorageException e) {
      if (e.reason() != StorageException.Reason.NOT_FOUND) {
        throw e;
      }
    }
  }

  private <T> T noticingDeletion(HdfsCall<T> step) throws IOException, InterruptedException {
    try {
      return step.run();
    } catch (IOException e) {
      if (HdfsCall.isAbsence(e)) {
        // A segment has gone. This throws NOT_FOUND if that is because the log has.
        directory.list();
      }
      throw e;
    }
  }

  private List<SegmentFile> stopWriter() throws IOException, InterruptedException {
    directory.markFenced();
    boolean fenced = directory.confirm(State.FENCED) || directory.confirm(State.SEALED);
    List<SegmentFile> segments = directory.list().segments();
    if (!fenced) {
      throw new IOException("the NameNode has restarted, and forgotten a part of the fence");
    }
    if (!segments.isEmpty() && !isClosed(segments.getLast())) {
      recovery.stop(segments.getLast());
    }
    return segments;
  }

  /** Returns the segments, which are closed and will never change. */
  private List<SegmentFile> seal() throws IOException, InterruptedException {
    long start = environment.nanos();
    for (int failures = 0; !directory.confirm(State.SEALED); ) {
      directory.markFenced();
      try {
        tryToSeal();
      } catch (IOException e) {
        if (environment.since(start).compareTo(PATIENCE) > 0) {
          throw e;
        }
        environment.sleep(RETRY.after(++failures, environment.random()));
      }
    }
    return directory.list().segments();
  }

  private void tryToSeal() throws IOException, InterruptedException {
    // Only once no restart of the NameNode can forget the fence is the list of segments final.
    boolean fenced = directory.confirm(State.FENCED);
    List<SegmentFile> segments = directory.list().segments();
    if (!fenced) {
      return;
    }
    var standing = new HashSet<Long>();
    long end = SegmentRecovery.UNKNOWN_END;
    for (SegmentFile segment : segments.reversed()) {
      if (isClosed(segment) && (end != SegmentRecovery.UNKNOWN_END || isWhole(segment))) {
        standing.add(segment.inode());
      } else {
        directory.addRecovered(State.FENCED, segment, recovery.recover(directory, segment, end));
      }
      end = segment.first();
    }
    // A restart of the NameNode may have taken back another fence's work that was counted on here.
    if (directory.confirm(State.FENCED)
        && directory.list().segments().stream()
            .allMatch(it -> it.recovered() || standing.contains(it.inode()))) {
      directory.markSealed();
    }
  }

  private boolean isClosed(SegmentFile segment) throws IOException {
    return segment.recovered() || directory.tree().client().isFileClosed(segment.path());
  }

  /** Whether a closed segment is as its writer or a fence left it, and so says where it ends. */
  private boolean isWhole(SegmentFile segment) throws IOException {
    return segment.recovered()
        || (!LeaseRecovery.hasEnded(directory.tree(), segment) && isReadable(segment));
  }

  private boolean isReadable(SegmentFile segment) {
    try {
      SegmentScanner.endOf(directory.tree().client(), segment);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private FencedLog describe(List<SegmentFile> segments) throws IOException {
    if (segments.isEmpty()) {
      return new FencedLog(0, 0, List.of());
    }
    if (segments.getLast().number() - segments.getFirst().number() >= segments.size()) {
      throw new StorageException(
          StorageException.Reason.CORRUPT, directory.name() + " lacks one of its segments");
    }
    long end = SegmentScanner.endOf(directory.tree().client(), segments.getLast());
    Locator locator = new InodeLocator(directory.inode()).issueFor(directory.name());
    var spans = new ArrayList<FencedLog.Span>();
    for (int i = 0; i < segments.size(); i++) {
      SegmentFile segment = segments.get(i);
      long until = i + 1 < segments.size() ? segments.get(i + 1).first() : end;
      if (segment.first() < until) {
        spans.add(new FencedLog.Span(segment.first(), until, segment.bytes(), locator));
      }
    }
    return new FencedLog(segments.getFirst().first(), end, spans);
  }
}
