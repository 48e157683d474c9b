package io.refloat.procedure.state;

import io.refloat.procedure.Domain;
import io.refloat.procedure.Token;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A whole ledger as bytes: the engine's part, and then the application's. Live procedures are in
 * it, so that an old one keeps no old log from being dropped.
 */
public final class EngineSnapshotFormat {
  /** The engine's part is never in memory whole, beside the ledger that it is made from. */
  private static final int CHUNK_BYTES = 64 << 10;

  // The flags of a step.
  private static final int ACTED = 1;
  private static final int TIMED = 2;

  private EngineSnapshotFormat() {}

  public static <S> void write(EngineState<S, ?, ?> ledger, OutputStream stream)
      throws IOException {
    var data = new DataOutputStream(stream);
    data.writeLong(ledger.lastId);
    data.writeLong(ledger.clock);
    writeAll(ledger.live(), EngineSnapshotFormat::writeProgress, data);
    writeAll(ledger.tokens.retired.entrySet(), EngineSnapshotFormat::writeRetired, data);
    writeAll(ledger.outcomesByAge, EngineSnapshotFormat::writeOutcome, data);
    ledger.domain().writeSnapshot(ledger.state(), stream);
  }

  public static <S, C, E> EngineState<S, C, E> read(
      Domain<S, C, E> domain, Retention retention, InputStream stream) throws IOException {
    var data = new DataInputStream(stream);
    var ledger = new EngineState<>(domain, retention);
    ledger.lastId = data.readLong();
    ledger.clock = data.readLong();
    readAll(data, in -> ledger.add(readProgress(in)));
    readAll(data, in -> readRetired(in, ledger.tokens));
    readAll(data, in -> ledger.add(readOutcome(in)));
    ledger.state = domain.readSnapshot(stream);
    return ledger;
  }

  /** As chunks of whole items, each behind its length, and then a length of 0. */
  private static <T> void writeAll(
      Collection<T> items, BiConsumer<T, RecordEncoder> writer, DataOutputStream data)
      throws IOException {
    var out = new RecordEncoder();
    for (Iterator<T> rest = items.iterator(); rest.hasNext(); ) {
      writer.accept(rest.next(), out);
      if (out.size() >= CHUNK_BYTES || !rest.hasNext()) {
        data.writeInt(out.size());
        data.write(out.take());
      }
    }
    data.writeInt(0);
  }

  private static void readAll(DataInputStream data, Consumer<RecordDecoder> reader)
      throws IOException {
    for (int length = data.readInt(); length != 0; length = data.readInt()) {
      var in = new RecordDecoder(ByteBuffer.wrap(data.readNBytes(length)));
      while (in.hasMore()) {
        reader.accept(in);
      }
    }
  }

  private static void writeRetired(Map.Entry<Token.Digest, Tokens.Use> token, RecordEncoder out) {
    Tokens.Use use = token.getValue();
    out.int64(token.getKey().high()).int64(token.getKey().low());
    out.int64(use.procedure()).int64(use.fingerprint()).int64(use.endedAt());
  }

  private static void readRetired(RecordDecoder in, Tokens tokens) {
    tokens.retired.putLast(
        new Token.Digest(in.int64(), in.int64()),
        new Tokens.Use(in.int64(), in.int64(), in.int64()));
  }

  private static void writeProgress(Progress progress, RecordEncoder out) {
    TransitionFormat.writeSubmitted(progress.submitted, out);
    out.flag(progress.locks != null);
    if (progress.locks != null) {
      out.locks(progress.locks);
    }
    out.int32(progress.position);
    out.int8((progress.acted ? ACTED : 0) | (progress.inStepSince.isPresent() ? TIMED : 0));
    progress.inStepSince.ifPresent(out::int64);
    out.flag(progress.joining);
    out.optionalText(progress.childFailure).optionalText(progress.abortReason);
    out.optionalText(progress.fault).text(progress.submitter);
  }

  private static Progress readProgress(RecordDecoder in) {
    var progress = new Progress(TransitionFormat.readSubmitted(in));
    progress.locks = in.flag() ? in.locks() : null;
    progress.position = in.int32();
    int flags = in.int8();
    progress.acted = (flags & ACTED) != 0;
    if ((flags & TIMED) != 0) {
      progress.inStepSince = OptionalLong.of(in.int64());
    }
    progress.joining = in.flag();
    progress.childFailure = in.optionalText();
    progress.abortReason = in.optionalText();
    progress.fault = in.optionalText();
    progress.submitter = in.text();
    return progress;
  }

  private static void writeOutcome(ProcedureOutcome outcome, RecordEncoder out) {
    TransitionFormat.writeEnded(outcome.ended(), out);
    out.id(outcome.parent()).token(outcome.token()).text(outcome.submitter());
    out.optionalText(outcome.abortReason());
    out.int64(outcome.submittedMicros()).int64(outcome.endedAt());
  }

  private static ProcedureOutcome readOutcome(RecordDecoder in) {
    return new ProcedureOutcome(
        TransitionFormat.readEnded(in),
        in.optionalId(),
        in.token(),
        in.text(),
        in.optionalText(),
        in.int64(),
        in.int64());
  }
}
