package io.refloat.drill.bench;

import io.refloat.procedure.Codec;
import io.refloat.procedure.Domain;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.Waker;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The state that {@link ProcedureBench} governs: numbered tallies, each padded to about the size of
 * a shard's record. A change is the number of a tally, and adds one to it.
 */
final class Tallies {
  private static final int TALLY_BYTES = 256;

  private final Map<Integer, byte[]> tallies = new HashMap<>();

  long total() {
    return tallies.values().stream().mapToLong(tally -> ByteBuffer.wrap(tally).getLong()).sum();
  }

  /** How tallies change and are stored. There are no effects. */
  static final class Rules implements Domain<Tallies, Integer, Void> {
    @Override
    public Tallies emptyState() {
      return new Tallies();
    }

    @Override
    public void apply(Tallies state, Integer number, Waker waker) {
      var tally =
          ByteBuffer.wrap(state.tallies.computeIfAbsent(number, _ -> new byte[TALLY_BYTES]));
      tally.putLong(0, tally.getLong(0) + 1);
      waker.wake(number);
    }

    @Override
    public Codec<Integer> changeCodec() {
      return new NumberCodec();
    }

    @Override
    public Codec<Procedure<Tallies, Integer, Void>> procedureCodec() {
      return new Count.Format();
    }

    @Override
    public void writeSnapshot(Tallies state, OutputStream out) throws IOException {
      for (Map.Entry<Integer, byte[]> tally : state.tallies.entrySet()) {
        out.write(changeCodec().encode(tally.getKey()));
        out.write(tally.getValue());
      }
    }

    @Override
    public Tallies readSnapshot(InputStream in) throws IOException {
      var state = new Tallies();
      var number = new byte[Integer.BYTES];
      while (in.readNBytes(number, 0, number.length) > 0) {
        state.tallies.put(ByteBuffer.wrap(number).getInt(), in.readNBytes(TALLY_BYTES));
      }
      return state;
    }
  }

  private static final class NumberCodec implements Codec<Integer> {
    @Override
    public byte[] encode(Integer number) {
      return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }

    @Override
    public Integer decode(ByteBuffer bytes) {
      return bytes.getInt();
    }
  }
}
