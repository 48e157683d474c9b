package io.refloat.server.rpc;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import io.refloat.protocol.PackedRows;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.Row;
import io.refloat.protocol.data.ScanReply;
import io.refloat.shard.model.Outcome.Applied;
import io.refloat.shard.model.Outcome.Barred;
import io.refloat.shard.model.Outcome.ConditionNotMet;
import io.refloat.shard.model.Outcome.Forgotten;
import io.refloat.shard.model.Outcome.Invalid;
import io.refloat.shard.model.Outcome.NotACounter;
import io.refloat.shard.model.Outcome.NotServing;
import io.refloat.shard.model.Outcome.TooLarge;
import io.refloat.shard.model.Outcome.Uncertain;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.ResultPage;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.RowPosition;
import java.nio.ByteBuffer;
import java.util.List;

/** Turns a shard's answers into replies. Their arrays never change, so they are not copied. */
final class ReplyWire {
  private static final Outcome NOT_MET = Outcome.newBuilder().setConditionNotMet(true).build();

  private ReplyWire() {}

  static Outcome outcome(io.refloat.shard.model.Outcome outcome) {
    return switch (outcome) {
      case Applied(List<Long> counters, List<ByteBuffer> values) -> applied(counters, values);
      case ConditionNotMet() -> NOT_MET;
      case NotACounter() ->
          refused(
              RequestRefusals.invalid("the cell to increment does not hold a counter of 8 bytes"));
      case TooLarge() -> refused(RequestRefusals.TOO_LARGE);
      case Invalid(String message, boolean lacksFamily) ->
          refused(
              RequestRefusals.invalid(message).toBuilder().setNoSuchFamily(lacksFamily).build());
      case Barred(var access) -> refused(RequestRefusals.barred(access));
      case Forgotten(long horizon) -> refused(RequestRefusals.forgotten(horizon));
      case NotServing() -> refused(RequestRefusals.NOT_HERE);
      case Uncertain() -> refused(RequestRefusals.UNCERTAIN);
    };
  }

  private static Outcome applied(List<Long> counters, List<ByteBuffer> values) {
    if (counters.isEmpty() && values.isEmpty()) {
      return Outcome.getDefaultInstance();
    }
    var applied = Outcome.newBuilder();
    for (int i = 0; i < counters.size(); i++) {
      applied.addCounters(counters.get(i));
    }
    for (int i = 0; i < values.size(); i++) {
      applied.addValues(unsafeWrap(values.get(i).duplicate()));
    }
    return applied.build();
  }

  /** Whether it is the {@link #outcome} of a change that was applied, and returns nothing. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isPlainlyApplied(Outcome outcome) {
    return outcome == Outcome.getDefaultInstance();
  }

  static Outcome refused(Refusal refusal) {
    return Outcome.newBuilder().setRefusal(refusal).build();
  }

  static Row row(ResultRow row) {
    var encoded = Row.newBuilder().setKey(unsafeWrap(row.key())).setMore(row.more());
    for (ResultCell cell : row.cells()) {
      encoded.addCells(
          io.refloat.protocol.data.Cell.newBuilder()
              .setFamily(cell.column().family())
              .setQualifier(unsafeWrap(cell.column().qualifier()))
              .setTimestampMicros(cell.timestampMicros())
              .setPicked(cell.picked())
              .setValue(unsafeWrap(cell.value())));
    }
    return encoded.build();
  }

  static ScanReply page(ResultPage page, boolean packed) {
    var reply = ScanReply.newBuilder();
    if (packed) {
      reply.setPackedRows(pack(page.rows())).setPackedCount(page.rows().size());
    } else {
      page.rows().forEach(row -> reply.addRows(row(row)));
    }
    byte[] resumeAt = page.resumeAt();
    if (resumeAt != null) {
      reply.setResumeAt(unsafeWrap(resumeAt));
    }
    RowPosition cut = page.cut();
    if (cut != null) {
      reply
          .getCutBuilder()
          .setFamilyId(cut.family())
          .setQualifier(unsafeWrap(cut.qualifier()))
          .setEpoch(cut.epoch())
          .setCounter(cut.counter())
          .setMicros(cut.micros())
          .setCountedCells(cut.countedCells())
          .setSchema(cut.schema());
      if (cut.isWithinColumn()) {
        reply
            .getCutBuilder()
            .setTimestampMicros(cut.timestamp())
            .setNoneReturned(cut.versions().noneReturned());
      }
      reply
          .getCutBuilder()
          .addAllKeptVersions(cut.versions().kept())
          .setSelectedVersions(cut.versions().selected());
    }
    return reply.setRowChanged(page.rowChanged()).build();
  }

  private static ByteString pack(List<ResultRow> rows) {
    int mostBytes = 0;
    for (ResultRow row : rows) {
      mostBytes += row.key().length;
      for (ResultCell cell : row.cells()) {
        mostBytes += PackedRows.overheadOfCell(cell.column().family());
        mostBytes += cell.column().qualifier().length + cell.value().length;
      }
    }
    var packed = new PackedRows.Writer(mostBytes);
    for (ResultRow row : rows) {
      byte[] key = row.key();
      for (ResultCell cell : row.cells()) {
        packed.add(
            key,
            cell.column().family(),
            cell.column().qualifier(),
            cell.timestampMicros(),
            cell.value(),
            cell.picked());
        key = null;
      }
    }
    return packed.finish();
  }
}
