package io.refloat.server.rpc;

import com.google.protobuf.Message;
import io.refloat.protocol.UnknownFields;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.ColumnTest;
import io.refloat.protocol.data.Condition;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.KeyFilter;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Origin;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.Selection;
import io.refloat.protocol.data.WriteRequest;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The size on the wire of a request's fields that this build does not know, at any depth. It is
 * spelled out, since reflection would cost more than a write does. Its test finds a missing part.
 */
final class UnknownBytes {
  private UnknownBytes() {}

  static long in(Message request) {
    return own(request)
        + switch (request) {
          case WriteRequest it ->
              of(it.getOrigin()) + own(it.getSentAt()) + sum(it.getChangesList(), UnknownBytes::of);
          case ReadRequest it -> of(it.getOrigin()) + sum(it.getGetsList(), UnknownBytes::of);
          case ScanRequest it ->
              of(it.getOrigin())
                  + own(it.getRange())
                  + of(it.getSelection())
                  + own(it.getAfter())
                  + own(it.getDroppedFamilies())
                  + of(it.getKeys());
          default -> throw new IllegalArgumentException("not a request for rows");
        };
  }

  private static long of(Origin origin) {
    return own(origin) + own(origin.getOnBehalfOf());
  }

  private static long of(Change change) {
    return own(change)
        + (change.hasCondition() ? of(change.getCondition()) : 0)
        + sum(change.getMutationsList(), UnknownBytes::of)
        + own(change.getSharedId())
        + own(change.getDroppedFamilies());
  }

  private static long of(Condition it) {
    return own(it) + own(it.getColumn()) + of(it.getSelection()) + of(it.getTest());
  }

  private static long of(Mutation it) {
    return own(it)
        + switch (it.getKindCase()) {
          case PUT -> own(it.getPut());
          case INCREMENT -> own(it.getIncrement());
          case DELETE_COLUMN -> own(it.getDeleteColumn());
          case PUT_NEWEST -> own(it.getPutNewest());
          case READ_TIMESTAMP -> own(it.getReadTimestamp());
          case DELETE_TIMES -> own(it.getDeleteTimes()) + own(it.getDeleteTimes().getRange());
          case DELETE_NEWEST -> own(it.getDeleteNewest());
          case APPEND -> own(it.getAppend()) + own(it.getAppend().getColumn());
          case READ_VALUE -> own(it.getReadValue());
          case DELETE_FAMILY, DELETE_ROW, READ_PICKED_TIME, KIND_NOT_SET -> 0;
        };
  }

  private static long of(Get get) {
    return own(get) + of(get.getSelection()) + own(get.getDroppedFamilies());
  }

  private static long of(Selection selection) {
    return own(selection)
        + sum(selection.getColumnsList(), UnknownBytes::own)
        + own(selection.getQualifierPattern())
        + own(selection.getValuePattern())
        + sum(selection.getTestsList(), UnknownBytes::of);
  }

  private static long of(ColumnTest test) {
    return own(test) + own(test.getColumn()) + own(test.getTimes());
  }

  private static long of(KeyFilter keys) {
    return own(keys)
        + sum(keys.getRangesList(), UnknownBytes::own)
        + sum(keys.getMasksList(), UnknownBytes::own)
        + own(keys.getPattern());
  }

  private static <P> long sum(List<P> parts, ToLongFunction<P> bytes) {
    long sum = 0;
    for (int index = 0; index < parts.size(); index++) {
      sum += bytes.applyAsLong(parts.get(index));
    }
    return sum;
  }

  private static long own(Message part) {
    return UnknownFields.areIn(part) ? part.getUnknownFields().getSerializedSize() : 0;
  }
}
