package io.refloat.hdfs.log;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.HdfsCall;
import io.refloat.hdfs.names.InodeLocator;
import io.refloat.storage.FencedLog;
import io.refloat.storage.Locator;
import io.refloat.storage.StorageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Fences one log. Every step may be repeated, by anyone, and each caller does them all. */
public record HdfsFence(LogDirectory directory, Environment environment) {
  public FencedLog fence() throws IOException, InterruptedException {
    return noticingDeletion(() -> describe(stopWriter()));
  }

  /** Reads nothing, so that a damaged log can be deleted too. */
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

  /** Returns the segments, which are closed and will never change. */
  private List<SegmentFile> stopWriter() throws IOException, InterruptedException {
    directory.markFenced();
    List<SegmentFile> before = directory.list().segments();
    // The last would do to stop the writer. The others are closed so that their sizes are final.
    new LeaseRecovery(directory.tree(), environment)
        .close(before.reversed().stream().map(SegmentFile::path).toList());
    boolean fenced = directory.confirmFenced();
    List<SegmentFile> after = directory.list().segments();
    if (!fenced || !names(after).equals(names(before))) {
      throw new IOException("the NameNode has restarted, and forgotten a part of the fence");
    }
    return after;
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

  private static List<String> names(List<SegmentFile> segments) {
    return segments.stream().map(SegmentFile::name).toList();
  }
}
