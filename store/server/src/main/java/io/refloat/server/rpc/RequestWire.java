package io.refloat.server.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageOrBuilder;
import io.refloat.protocol.ByteViews;
import io.refloat.protocol.Limits;
import io.refloat.protocol.UnknownFields;
import io.refloat.protocol.data.ColumnOrBuilder;
import io.refloat.protocol.data.RowPositionOrBuilder;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.SelectionOrBuilder;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.server.hosting.ControlWire;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.FamilySet;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.KeySelection;
import io.refloat.shard.model.RowPosition;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import io.refloat.shard.model.Sender;
import io.refloat.shard.model.Stamping;
import io.refloat.shard.model.TimestampUnit;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Turns what a client sent into what a shard takes, and enforces {@link Limits} on the way. What is
 * wrong with a request is thrown as an {@link InvalidRequestException}.
 */
final class RequestWire {
  /** A shard changes no array that it is given, so a large value need not be held twice. */
  private static final int WORTH_SHARING_BYTES = 1 << 10;

  private static final int ROWS_PER_PAGE = 10_000;

  private RequestWire() {}

  static Change change(WriteRequest request, int index, Sender sender) {
    var change = request.getChanges(index);
    requireKnown(change);
    checkSize("a change", change.getSerializedSize(), Limits.MAX_CHANGE_BYTES);
    Stamping stamping = ChangeWire.stamping(change);
    return new Change(
        idOf(request, change, sender),
        row(change.getRow()),
        change.hasCondition() ? ChangeWire.condition(change.getCondition(), stamping.unit()) : null,
        ChangeWire.mutations(change),
        stamping,
        FamilySet.fromToken(change.getFamilySet()),
        request.getWallMicros() == 0 ? 0 : request.getWallMicros() + change.getAuthorAheadMicros());
  }

  private static ChangeId idOf(
      WriteRequest request, io.refloat.protocol.data.Change change, Sender sender) {
    if (!change.hasSharedId()) {
      return new ChangeId(
          request.getClientId(),
          change.getNumber(),
          change.getStamp(),
          request.getFinishedBelow(),
          sender);
    }
    var shared = change.getSharedId();
    requireKnown(shared);
    long stamp = shared.getStamp() == 0 ? change.getStamp() : shared.getStamp();
    return new ChangeId(
        shared.getClientId(), shared.getNumber(), stamp, 0, Sender.UNKNOWN, shared.getStamp() == 0);
  }

  /**
   * For every part of a change, a get or a scan. Only the batch around changes or gets may have
   * fields that a server passes over, so a mere hint belongs there.
   */
  static void requireKnown(MessageOrBuilder part) {
    if (UnknownFields.areIn(part)) {
      throw new InvalidRequestException(UnknownFields.refusalOf(part));
    }
  }

  static byte[] row(ByteString row) {
    if (row.isEmpty()) {
      throw new InvalidRequestException("a row key must not be empty");
    }
    return bytes("a row key", row, Limits.MAX_ROW_KEY_BYTES);
  }

  static Selection selection(SelectionOrBuilder selection) {
    requireKnown(selection);
    if (selection.getFromMicros() < 0 || selection.getUntilMicros() < 0) {
      throw new InvalidRequestException("a range of timestamps must not be negative");
    }
    selection.getFamiliesList().forEach(RequestWire::family);
    selection.getRequiredFamiliesList().forEach(RequestWire::family);
    return new Selection(
        selection.getFamiliesList(),
        selection.getColumnsCount() == 0
            ? List.of()
            : selection.getColumnsList().stream().map(RequestWire::column).toList(),
        saturated(selection.getMaxVersions()),
        selection.getFromMicros(),
        selection.getUntilMicros(),
        saturated(selection.getMaxColumns()),
        selection.getTellPicked(),
        selection.getRequiredFamiliesList(),
        new KeyRange(
            bytes("a qualifier", selection.getFromQualifier(), Limits.MAX_QUALIFIER_BYTES),
            bytes("a qualifier", selection.getUntilQualifier(), Limits.MAX_QUALIFIER_BYTES)),
        FilterWire.cells(selection),
        unit(selection.getInMillis()),
        FilterWire.tests(selection));
  }

  static TimestampUnit unit(boolean inMillis) {
    return inMillis ? TimestampUnit.MILLIS : TimestampUnit.MICROS;
  }

  static ScanSpec scan(ScanRequest request, int maxBytes) {
    requireKnown(request);
    requireKnown(request.getRange());
    if (request.getReversed() && request.hasAfter()) {
      throw new InvalidRequestException("the rest of a row cannot be read in reverse");
    }
    int maxRows = saturated(request.getMaxRows());
    return new ScanSpec(
        ControlWire.decode(request.getRange()),
        selection(request.getSelection()),
        request.hasAfter() ? position(request.getAfter()) : null,
        maxRows == 0 ? ROWS_PER_PAGE : Math.min(maxRows, ROWS_PER_PAGE),
        maxBytes,
        request.getAcceptsCutColumns(),
        request.getReversed(),
        request.hasKeys() ? FilterWire.keys(request.getKeys()) : KeySelection.ALL,
        request.getAcceptsEmptyPieces());
  }

  private static RowPosition position(RowPositionOrBuilder position) {
    requireKnown(position);
    if (position.getFamilyId() < 0
        || position.getFamilyId() == Integer.MAX_VALUE
        || position.getEpoch() < 0
        || position.getCounter() < 0
        || position.getCountedCells() < 0
        || position.getTimestampMicros() < (position.getKeptVersionsCount() > 0 ? 1 : 0)
        || position.getMicros() < 0) {
      throw new InvalidRequestException("no scan was ever cut at that position");
    }
    return new RowPosition(
        position.getFamilyId(),
        position.getQualifier().toByteArray(),
        position.getEpoch(),
        position.getCounter(),
        position.getMicros(),
        position.getSchema(),
        position.hasTimestampMicros() ? position.getTimestampMicros() : RowPosition.WHOLE_COLUMN,
        position.getCountedCells(),
        new RowPosition.Versions(
            position.getKeptVersionsList(),
            position.getSelectedVersions(),
            position.getNoneReturned()));
  }

  static Column column(ColumnOrBuilder column) {
    requireKnown(column);
    return column(column.getFamily(), column.getQualifier());
  }

  static Column column(String family, ByteString qualifier) {
    return new Column(family(family), bytes("a qualifier", qualifier, Limits.MAX_QUALIFIER_BYTES));
  }

  static String family(String name) {
    if (name.length() > Limits.MAX_NAME_LENGTH) {
      throw new InvalidRequestException(
          "a family's name has at most " + Limits.MAX_NAME_LENGTH + " characters");
    }
    return name;
  }

  static byte[] bytes(String what, ByteString bytes, int limit) {
    checkSize(what, bytes.size(), limit);
    if (bytes.size() < WORTH_SHARING_BYTES) {
      return bytes.toByteArray();
    }
    ByteBuffer view = ByteViews.of(bytes);
    boolean isWhole = view.arrayOffset() == 0 && view.array().length == bytes.size();
    return isWhole ? view.array() : bytes.toByteArray();
  }

  private static void checkSize(String what, int size, int limit) {
    if (size > limit) {
      throw new InvalidRequestException(
          "%s has at most %d bytes, and this one has %d".formatted(what, limit, size));
    }
  }

  /** An unsigned count, of which all beyond the range of an int mean the same. */
  static int saturated(int unsigned) {
    return unsigned < 0 ? Integer.MAX_VALUE : unsigned;
  }
}
