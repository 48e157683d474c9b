package io.refloat.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** What a request would become if it were parsed. Counting it makes no objects. */
final class RequestShape {
  /** As it is parsed, and twice more on its way into a log. */
  private static final int HEAP_PER_BYTE = 3;

  /** The object that protobuf makes, and its share of those that a handler makes of it. */
  private static final int HEAP_PER_PART = 64;

  /** An unknown field is kept in a map, with a list for each kind of value. */
  private static final int PARTS_PER_UNKNOWN_FIELD = 4;

  /** What a request of nothing but unknown fields takes, at two bytes each. */
  static final int MOST_HEAP_PER_BYTE = HEAP_PER_BYTE + HEAP_PER_PART * PARTS_PER_UNKNOWN_FIELD / 2;

  private final int bytes;
  private int parts;
  private int items;

  private RequestShape(int bytes) {
    this.bytes = bytes;
  }

  /** Reads all of {@code wire}, which has so many bytes. */
  static RequestShape of(CodedInputStream wire, int bytes, Descriptor kind) throws IOException {
    var shape = new RequestShape(bytes);
    shape.items = shape.count(wire, kind);
    return shape;
  }

  /** All that would become an object: all but the numbers that a message has a field for. */
  int parts() {
    return parts;
  }

  /** The outermost parts, such as the changes of a batch. */
  int items() {
    return items;
  }

  long heapBytes(int heapPerItem) {
    return (long) HEAP_PER_BYTE * bytes + (long) HEAP_PER_PART * parts + (long) heapPerItem * items;
  }

  /** Returns the number of fields. */
  private int count(CodedInputStream wire, Descriptor kind) throws IOException {
    int fields = 0;
    for (int tag = wire.readTag(); tag != 0; tag = wire.readTag(), fields++) {
      FieldDescriptor field = kind.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int form = WireFormat.getTagWireType(tag);
      boolean sized = form == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      if (form == WireFormat.WIRETYPE_START_GROUP || form == WireFormat.WIRETYPE_END_GROUP) {
        throw new IOException("the request has a group, as no message of ours does");
      } else if (field != null && sized && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outer = wire.pushLimit(wire.readRawVarint32());
        parts++;
        count(wire, field.getMessageType());
        wire.popLimit(outer);
      } else if (field != null && sized && field.isPackable()) {
        int length = wire.readRawVarint32();
        wire.skipRawBytes(length);
        // Each byte may be a number, in an array that grows by doubling.
        parts += 1 + length / (HEAP_PER_PART / (2 * Long.BYTES));
      } else {
        wire.skipField(tag);
        boolean known = field != null && field.getLiteType().getWireType() == form;
        parts += !known ? PARTS_PER_UNKNOWN_FIELD : sized ? 1 : 0;
      }
    }
    return fields;
  }
}
