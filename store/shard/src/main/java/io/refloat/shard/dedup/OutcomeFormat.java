package io.refloat.shard.dedup;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.model.Outcome;
import java.util.List;
import java.util.stream.Stream;

/** An outcome as bytes, in edits and in retry memory. The usual ones take a single byte. */
public final class OutcomeFormat {
  private static final int CONDITION_NOT_MET = 0;
  private static final int NOT_A_COUNTER = 1;

  /** Plus the number of counters that follow. */
  private static final int APPLIED = 2;

  private static final Outcome.Applied NO_COUNTERS = new Outcome.Applied(List.of());

  private OutcomeFormat() {}

  public static void write(ByteWriter out, Outcome.Decided outcome) {
    switch (outcome) {
      case Outcome.Applied(List<Long> counters) -> {
        out.writeVarLong((long) APPLIED + counters.size());
        for (int i = 0; i < counters.size(); i++) {
          out.writeSigned(counters.get(i));
        }
      }
      case Outcome.ConditionNotMet _ -> out.writeByte(CONDITION_NOT_MET);
      case Outcome.NotACounter _ -> out.writeByte(NOT_A_COUNTER);
    }
  }

  public static Outcome.Decided read(ByteReader in) {
    int code = in.readVarInt();
    return switch (code) {
      case CONDITION_NOT_MET -> new Outcome.ConditionNotMet();
      case NOT_A_COUNTER -> new Outcome.NotACounter();
      case APPLIED -> NO_COUNTERS;
      default ->
          new Outcome.Applied(Stream.generate(in::readSigned).limit(code - APPLIED).toList());
    };
  }
}
