package io.refloat.shard.expiry;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.WriterLag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Some lags of writers, of which none covers another. Nearly every shard has none. */
public record WriterLags(List<WriterLag> all) {
  public static final WriterLags NONE = new WriterLags(List.of());

  public WriterLags {
    all = List.copyOf(all);
  }

  public boolean cover(WriterLag lag) {
    return all.stream().anyMatch(it -> it.covers(lag));
  }

  WriterLags plus(WriterLags others) {
    return others.all.isEmpty()
        ? this
        : new WriterLags(Horizons.uncovered(all, others.all, WriterLag::covers));
  }

  WriterLags only(Predicate<WriterLag> wanted) {
    return all.isEmpty() ? this : new WriterLags(all.stream().filter(wanted).toList());
  }

  WriterLags within(KeyRange range) {
    if (all.isEmpty()) {
      return this;
    }
    var clipped = new WriterLags(all.stream().map(it -> it.within(range)).toList());
    return NONE.plus(clipped.only(it -> !it.rows().isEmpty()));
  }

  void writeTo(ByteWriter out) {
    out.writeVarLong(all.size());
    for (WriterLag lag : all) {
      out.writeVarLong(lag.family());
      out.writeVarLong(lag.limitsVersion());
      Horizons.writeRange(out, lag.rows());
      out.writeSigned(lag.untilMicros());
      out.writeSigned(lag.lagMicros());
      out.writeSigned(lag.shiftMicros());
    }
  }

  static WriterLags readFrom(ByteReader in) {
    var read = new ArrayList<WriterLag>();
    for (int left = in.readVarInt(); left > 0; left--) {
      read.add(
          new WriterLag(
              in.readVarInt(),
              in.readVarInt(),
              Horizons.readRange(in),
              in.readSigned(),
              in.readSigned(),
              in.readSigned()));
    }
    return new WriterLags(read);
  }
}
