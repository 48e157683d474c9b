package io.refloat.procedure.ledger;

import io.refloat.procedure.Domain;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * A whole ledger as bytes: the engine's part, and then the application's. Live procedures are in
 * it, so that an old one keeps no old log from being dropped.
 */
public final class SnapshotFormat {
  private SnapshotFormat() {}

  public static <S> void write(Ledger<S, ?, ?> ledger, OutputStream stream) throws IOException {
    var out = new Encoder().int64(ledger.lastId).int64(ledger.clock);
    out.int32(ledger.live().size());
    ledger.live().forEach(progress -> writeProgress(progress, out));
    out.int32(ledger.outcomesByAge.size());
    ledger.outcomesByAge.forEach(outcome -> writeOutcome(outcome, out));
    // Last and without a count, so that a snapshot from before they were kept is still read.
    ledger.submitters.forEach((id, submitter) -> out.id(id).text(submitter));
    new DataOutputStream(stream).writeInt(out.size());
    stream.write(out.take());
    ledger.domain().writeSnapshot(ledger.state(), stream);
  }

  public static <S, C, E> Ledger<S, C, E> read(
      Domain<S, C, E> domain, Retention retention, InputStream stream) throws IOException {
    var in = new Decoder(ByteBuffer.wrap(stream.readNBytes(new DataInputStream(stream).readInt())));
    var ledger = new Ledger<>(domain, retention, domain.readSnapshot(stream));
    ledger.lastId = in.int64();
    ledger.clock = in.int64();
    for (int left = in.int32(); left > 0; left--) {
      ledger.add(readProgress(in));
    }
    for (int left = in.int32(); left > 0; left--) {
      ledger.add(readOutcome(in));
    }
    while (in.hasMore()) {
      ledger.submitters.put(in.id(), in.text());
    }
    return ledger;
  }

  private static void writeProgress(Progress progress, Encoder out) {
    TransitionFormat.writeSubmitted(progress.submitted, out);
    out.flag(progress.locks != null);
    if (progress.locks != null) {
      out.locks(progress.locks);
    }
    out.int32(progress.position).flag(progress.acted).flag(progress.joining);
    out.optionalText(progress.childFailure).optionalText(progress.abortReason);
    out.optionalText(progress.fault);
  }

  private static Progress readProgress(Decoder in) {
    var progress = new Progress(TransitionFormat.readSubmitted(in));
    progress.locks = in.flag() ? in.locks() : null;
    progress.position = in.int32();
    progress.acted = in.flag();
    progress.joining = in.flag();
    progress.childFailure = in.optionalText();
    progress.abortReason = in.optionalText();
    progress.fault = in.optionalText();
    return progress;
  }

  private static void writeOutcome(Outcome outcome, Encoder out) {
    TransitionFormat.writeEnded(outcome.ended(), out);
    out.id(outcome.parent()).text(outcome.token()).optionalText(outcome.abortReason());
    out.int64(outcome.submittedMicros()).int64(outcome.endedAt());
  }

  private static Outcome readOutcome(Decoder in) {
    return new Outcome(
        TransitionFormat.readEnded(in),
        in.optionalId(),
        in.text(),
        in.optionalText(),
        in.int64(),
        in.int64());
  }
}
