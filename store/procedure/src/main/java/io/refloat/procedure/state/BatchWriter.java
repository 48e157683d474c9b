package io.refloat.procedure.state;

import io.refloat.procedure.Codec;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Gathers whole records into a batch, which is stored all or not at all: the ledger's clock, the
 * number of records, and then their transitions and changes in order.
 */
public final class BatchWriter<C> {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private final Codec<C> changes;
  private final RecordEncoder out = new RecordEncoder().int64(0).int32(0);
  private int recordStart = HEADER_BYTES;
  private int records;

  public BatchWriter(Codec<C> changes) {
    this.changes = changes;
  }

  /** A batch of no records. */
  public static byte[] empty(long clock) {
    return new RecordEncoder().int64(clock).int32(0).take();
  }

  public void add(Transition transition) {
    TransitionFormat.write(transition, out);
  }

  public void addChange(C change) {
    byte[] encoded = changes.encode(change);
    out.int8(TransitionFormat.CHANGE).bytes(encoded);
  }

  /** The size of the record that is being written. */
  public int recordBytes() {
    return out.size() - recordStart;
  }

  /** Ends the record, unless it is empty. */
  public void endRecord() {
    if (recordBytes() > 0) {
      records++;
      recordStart = out.size();
    }
  }

  public void dropRecord() {
    out.truncate(recordStart);
  }

  public int records() {
    return records;
  }

  public int bytes() {
    return out.size();
  }

  /** Hands over the batch, between two records, and starts the next. */
  public byte[] take(long clock) {
    byte[] batch = out.take();
    ByteBuffer.wrap(batch).putLong(clock).putInt(records);
    out.int64(0).int32(0);
    recordStart = HEADER_BYTES;
    records = 0;
    return batch;
  }

  static <C> int replay(ByteBuffer batch, EngineState<?, C, ?> ledger, Consumer<C> onChange) {
    Codec<C> changes = ledger.domain().changeCodec();
    var in = new RecordDecoder(batch);
    ledger.advanceClock(in.int64());
    int records = in.int32();
    while (in.hasMore()) {
      int tag = in.int8();
      if (tag == TransitionFormat.CHANGE) {
        onChange.accept(changes.decode(in.slice()));
      } else {
        ledger.apply(TransitionFormat.read(tag, in));
      }
    }
    return records;
  }
}
