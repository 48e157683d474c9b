package io.refloat.shard.dedup;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** An outcome as bytes, in edits and in retry memory. The usual ones take a single byte. */
public final class OutcomeFormat {
  private static final int CONDITION_NOT_MET = 0;
  private static final int NOT_A_COUNTER = 1;

  /** Plus the number of counters that follow. */
  private static final int APPLIED = 2;

  /** From version 11. No change has so many counters. */
  private static final int TOO_LARGE = 1 << 20;

  /** From version 11. Values follow, and then the outcome as it would be without them. */
  private static final int WITH_VALUES = TOO_LARGE + 1;

  private static final Outcome.Applied NO_COUNTERS = new Outcome.Applied(List.of());

  private OutcomeFormat() {}

  public static void write(ByteWriter out, Outcome.Decided outcome) {
    switch (outcome) {
      case Outcome.Applied(List<Long> counters, List<ByteBuffer> values) -> {
        if (!values.isEmpty()) {
          out.writeVarLong(WITH_VALUES);
          out.writeVarLong(values.size());
          values.forEach(
              it -> out.writeSized(it.array(), it.arrayOffset(), it.arrayOffset() + it.limit()));
        }
        out.writeVarLong((long) APPLIED + counters.size());
        for (int i = 0; i < counters.size(); i++) {
          out.writeSigned(counters.get(i));
        }
      }
      case Outcome.ConditionNotMet _ -> out.writeByte(CONDITION_NOT_MET);
      case Outcome.NotACounter _ -> out.writeByte(NOT_A_COUNTER);
      case Outcome.TooLarge _ -> out.writeVarLong(TOO_LARGE);
    }
  }

  public static Outcome.Decided read(ByteReader in) {
    int code = in.readVarInt();
    return switch (code) {
      case CONDITION_NOT_MET -> new Outcome.ConditionNotMet();
      case NOT_A_COUNTER -> new Outcome.NotACounter();
      case TOO_LARGE -> new Outcome.TooLarge();
      case APPLIED -> NO_COUNTERS;
      case WITH_VALUES -> {
        List<ByteBuffer> values =
            Stream.generate(() -> readValue(in)).limit(in.readVarInt()).toList();
        yield new Outcome.Applied(readCounters(in, in.readVarInt()), values);
      }
      default -> new Outcome.Applied(readCounters(in, code));
    };
  }

  private static List<Long> readCounters(ByteReader in, int code) {
    if (code < APPLIED) {
      throw new CorruptDataException("a change that was not applied has values");
    }
    var counters = new ArrayList<Long>(1);
    for (int left = code - APPLIED; left > 0; left--) {
      counters.add(in.readSigned());
    }
    return List.copyOf(counters);
  }

  private static ByteBuffer readValue(ByteReader in) {
    int from = in.skip(in.readVarInt());
    return ByteBuffer.wrap(Arrays.copyOfRange(in.array(), from, in.position()));
  }
}
