package io.refloat.server.rpc;

import static io.refloat.server.rpc.RequestWire.bytes;
import static io.refloat.server.rpc.RequestWire.column;
import static io.refloat.server.rpc.RequestWire.family;
import static io.refloat.server.rpc.RequestWire.requireKnown;
import static io.refloat.server.rpc.RequestWire.selection;

import com.google.protobuf.ByteString;
import io.refloat.protocol.CellsDigest;
import io.refloat.protocol.Limits;
import io.refloat.protocol.data.Append;
import io.refloat.protocol.data.ChangeOrBuilder;
import io.refloat.protocol.data.ConditionOrBuilder;
import io.refloat.protocol.data.DeleteTimes;
import io.refloat.protocol.data.Increment;
import io.refloat.protocol.data.MutationOrBuilder;
import io.refloat.protocol.data.Put;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.Stamping;
import io.refloat.shard.model.TimestampUnit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The part of {@link RequestWire} that takes what a change does, and on what condition. */
final class ChangeWire {
  private ChangeWire() {}

  static Stamping stamping(ChangeOrBuilder change) {
    if (change.getAddsVersions() && change.getKeepsFutureTimestamps()) {
      throw new InvalidRequestException(
          "a change cannot both add versions and keep future timestamps");
    }
    if (change.getNotBeforeTested() && !change.getCondition().hasTest()) {
      throw new InvalidRequestException(
          "a change with no test as its condition has no tested cell");
    }
    Stamping.OnNewest onNewest =
        change.getAddsVersions()
            ? Stamping.OnNewest.KEEP
            : change.getKeepsFutureTimestamps()
                ? Stamping.OnNewest.REPLACE
                : Stamping.OnNewest.USUAL;
    return new Stamping(
        RequestWire.unit(change.getInMillis()), onNewest, change.getNotBeforeTested());
  }

  static List<Mutation> mutations(ChangeOrBuilder change) {
    int count = change.getMutationsCount();
    if (count == 0 || count > Limits.MAX_MUTATIONS_PER_CHANGE) {
      throw new InvalidRequestException(
          "a change has 1 to %d mutations, not %d"
              .formatted(Limits.MAX_MUTATIONS_PER_CHANGE, count));
    }
    var mutations = new ArrayList<Mutation>(count);
    for (int i = 0; i < count; i++) {
      mutations.add(mutation(change.getMutations(i)));
    }
    return mutations;
  }

  private static Mutation mutation(MutationOrBuilder mutation) {
    requireKnown(mutation);
    return switch (mutation.getKindCase()) {
      case PUT -> anyPut(mutation.getPut());
      case INCREMENT -> increment(mutation.getIncrement());
      case PUT_NEWEST -> putNewest(mutation.getPutNewest());
      case READ_TIMESTAMP -> new Mutation.ReadTimestamp(column(mutation.getReadTimestamp()));
      case READ_PICKED_TIME -> new Mutation.ReadPickedTime();
      case DELETE_COLUMN -> new Mutation.DeleteColumn(column(mutation.getDeleteColumn()));
      case DELETE_FAMILY -> new Mutation.DeleteFamily(family(mutation.getDeleteFamily()));
      case DELETE_ROW -> {
        if (!mutation.getDeleteRow()) {
          throw new InvalidRequestException("delete_row must be true if it is given");
        }
        yield new Mutation.DeleteRow();
      }
      case DELETE_TIMES -> deleteTimes(mutation.getDeleteTimes());
      case DELETE_NEWEST -> new Mutation.DeleteNewest(column(mutation.getDeleteNewest()));
      case APPEND -> append(mutation.getAppend());
      case READ_VALUE ->
          new Mutation.ReadValue(column(mutation.getReadValue()), Limits.MAX_RETURNED_BYTES);
      case KIND_NOT_SET ->
          throw new InvalidRequestException("a mutation is of no kind that this server knows");
    };
  }

  private static Mutation.Put put(Put put) {
    requireKnown(put);
    if (put.getTimestampMicros() < 0) {
      throw new InvalidRequestException("a timestamp must not be negative");
    }
    return new Mutation.Put(
        column(put.getFamily(), put.getQualifier()),
        bytes("a value", put.getValue(), Limits.MAX_VALUE_BYTES),
        put.hasTimestampMicros()
            ? OptionalLong.of(put.getTimestampMicros())
            : OptionalLong.empty());
  }

  private static Mutation anyPut(Put message) {
    Mutation.Put put = put(message);
    Put.TimestampUse use =
        message.getInPlace()
            ? Put.TimestampUse.IN_PLACE
            : message.getPicked() ? Put.TimestampUse.PICKED : message.getTimestampUse();
    if (!message.hasTimestampMicros() && use != Put.TimestampUse.EXACT) {
      throw new InvalidRequestException("this kind of put needs a timestamp");
    }
    long micros = message.getTimestampMicros();
    return switch (use) {
      case EXACT -> put;
      case IN_PLACE -> new Mutation.PutInPlace(put.column(), put.value(), micros);
      case IN_PLACE_OF_ANY -> new Mutation.PutInPlace(put.column(), put.value(), micros, true);
      case PICKED -> new Mutation.PutPicked(put.column(), put.value(), micros);
      case ROUNDED -> new Mutation.PutRounded(put.column(), put.value(), micros);
      case UNRECOGNIZED ->
          throw new InvalidRequestException("a put is of no kind that this server knows");
    };
  }

  private static Mutation putNewest(Put message) {
    if (message.hasTimestampMicros()) {
      throw new InvalidRequestException("put_newest takes no timestamp");
    }
    Mutation.Put put = put(message);
    return new Mutation.PutNewest(put.column(), put.value());
  }

  private static Mutation append(Append append) {
    requireKnown(append);
    return new Mutation.Append(
        column(append.getColumn()),
        bytes("a value", append.getSuffix(), Limits.MAX_VALUE_BYTES),
        Limits.MAX_VALUE_BYTES);
  }

  private static Mutation deleteTimes(DeleteTimes delete) {
    requireKnown(delete);
    if (delete.hasQualifier() && !delete.hasFamily()) {
      throw new InvalidRequestException("a delete that names a qualifier needs a family");
    }
    if (!delete.hasRange() && !delete.getThroughNow()) {
      throw new InvalidRequestException("a delete by time needs a range of time");
    }
    return new Mutation.DeleteTimes(
        delete.hasFamily() ? family(delete.getFamily()) : null,
        delete.hasQualifier()
            ? bytes("a qualifier", delete.getQualifier(), Limits.MAX_QUALIFIER_BYTES)
            : null,
        delete.hasRange() ? FilterWire.times(delete.getRange()) : null);
  }

  private static Mutation increment(Increment increment) {
    requireKnown(increment);
    return new Mutation.Increment(
        column(increment.getFamily(), increment.getQualifier()), increment.getAmount());
  }

  static Condition condition(ConditionOrBuilder condition, TimestampUnit unit) {
    requireKnown(condition);
    if (condition.hasTest()) {
      if (condition.hasSelection() || condition.hasColumn() || condition.hasValue()) {
        throw new InvalidRequestException("a condition that has a test has nothing else");
      }
      return FilterWire.test(condition.getTest()).asCondition(unit);
    }
    if (condition.getSelection().getTestsCount() > 0) {
      throw new InvalidRequestException(
          "the cells that a condition selects cannot depend on a test");
    }
    if (condition.hasSelection()) {
      if (condition.hasColumn() || condition.hasValue()) {
        throw new InvalidRequestException("a condition has a column or a selection, not both");
      }
      ByteString digest = condition.getDigest();
      return new Condition.OnCells(
          selection(condition.getSelection()),
          cells -> digest.isEmpty() ? !cells.isEmpty() : digest.equals(digestOf(cells)),
          !digest.isEmpty());
    }
    return new Condition.OnValue(
        column(condition.getColumn()),
        condition.hasValue()
            ? bytes("a value", condition.getValue(), Limits.MAX_VALUE_BYTES)
            : null);
  }

  private static ByteString digestOf(List<ResultCell> cells) {
    var digest = new CellsDigest();
    for (ResultCell cell : cells) {
      digest.add(
          cell.column().family(),
          ByteBuffer.wrap(cell.column().qualifier()),
          cell.timestampMicros(),
          ByteBuffer.wrap(cell.value()));
    }
    return digest.finish();
  }
}
