package io.refloat.server.hosting;

import io.refloat.environment.Environment;
import io.refloat.protocol.control.HeirReport;
import java.time.Duration;

/** Where the time of one open went. Whichever thread carries the open on says what it does next. */
final class OpenStages {
  enum Stage {
    /** For a thread, a turn or memory. */
    QUEUED,
    /** For the manifest and the outlines of files. */
    MANIFEST,
    /** For the tail of the dead log. */
    TAIL,
    /** Opening files and runs, and replaying. */
    LOADING,
    /** For the verdict, the fence and the record, which the command follows. */
    COMMAND
  }

  private final Environment environment;

  // Guarded by this.
  private final long[] nanos = new long[Stage.values().length];
  private Stage current = Stage.QUEUED;
  private long sinceNanos;
  private long tailEndedNanos;

  OpenStages(Environment environment) {
    this.environment = environment;
    sinceNanos = environment.nanos();
    tailEndedNanos = sinceNanos;
  }

  /** Returns the stage that has ended. */
  @SuppressWarnings("EnumOrdinal")
  synchronized Stage enter(Stage next) {
    long now = environment.nanos();
    Stage ended = current;
    nanos[ended.ordinal()] += now - sinceNanos;
    sinceNanos = now;
    tailEndedNanos = ended == Stage.TAIL ? now : tailEndedNanos;
    current = next;
    return ended;
  }

  /** Since it began, if it has waited for no tail. */
  synchronized Duration sinceTail() {
    return environment.since(tailEndedNanos);
  }

  synchronized HeirReport.Stages end() {
    var _ = enter(current);
    return HeirReport.Stages.newBuilder()
        .setQueuedMicros(microsOf(Stage.QUEUED))
        .setManifestMicros(microsOf(Stage.MANIFEST))
        .setTailMicros(microsOf(Stage.TAIL))
        .setLoadingMicros(microsOf(Stage.LOADING))
        .setCommandMicros(microsOf(Stage.COMMAND))
        .build();
  }

  @SuppressWarnings("EnumOrdinal")
  private long microsOf(Stage stage) {
    return nanos[stage.ordinal()] / 1_000;
  }
}
