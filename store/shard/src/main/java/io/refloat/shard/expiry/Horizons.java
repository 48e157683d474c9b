package io.refloat.shard.expiry;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Some horizons, of which none covers another. A shard has at most one for each family, until it is
 * merged or the time goes back.
 */
public record Horizons(List<Horizon> all) {
  public static final Horizons NONE = new Horizons(List.of());

  private static final int ROWS_AS_BEFORE = 0;
  private static final int ROWS_FOLLOW = 1;

  public Horizons {
    all = List.copyOf(all);
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  public boolean hide(StoredCell put) {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).hides(put)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether one of them hides every put of a family in these rows, up to an edit and a timestamp.
   */
  public boolean hideAll(int family, KeyRange rows, Sequence newest, long highestTimestamp) {
    return all.stream()
        .anyMatch(
            it ->
                it.family() == family
                    && highestTimestamp < it.oldestKeptMicros()
                    && newest.isBefore(it.loggedAt())
                    && it.rows().covers(rows));
  }

  /** Those that hide what either does. */
  public Horizons plus(Horizons others) {
    var kept = new ArrayList<>(all);
    for (Horizon added : others.all) {
      if (kept.stream().noneMatch(it -> it.covers(added))) {
        kept.removeIf(added::covers);
        kept.add(added);
      }
    }
    return new Horizons(kept);
  }

  public Horizons only(Predicate<Horizon> wanted) {
    for (int i = 0; i < all.size(); i++) {
      if (wanted.test(all.get(i))) {
        return new Horizons(all.stream().filter(wanted).toList());
      }
    }
    return NONE; // as every request finds, unless the time has gone back
  }

  public Horizons within(KeyRange range) {
    var clipped = new Horizons(all.stream().map(it -> it.within(range)).toList());
    return NONE.plus(clipped.only(it -> !it.rows().isEmpty()));
  }

  /** The same in an edit and in a sorted file. Keys may be long, so they are not repeated. */
  public void writeTo(ByteWriter out) {
    out.writeVarLong(all.size());
    KeyRange rows = KeyRange.ALL;
    for (Horizon horizon : all) {
      if (horizon.rows().equals(rows)) {
        out.writeByte(ROWS_AS_BEFORE);
      } else {
        rows = horizon.rows();
        out.writeByte(ROWS_FOLLOW);
        out.writeSized(rows.start(), 0, rows.start().length);
        out.writeSized(rows.end(), 0, rows.end().length);
      }
      out.writeVarLong(horizon.family());
      out.writeVarLong(horizon.loggedAt().epoch());
      out.writeVarLong(horizon.loggedAt().counter());
      out.writeVarLong(horizon.oldestKeptMicros());
    }
  }

  public static Horizons readFrom(ByteReader in) {
    var read = new ArrayList<Horizon>();
    KeyRange rows = KeyRange.ALL;
    for (int left = in.readVarInt(); left > 0; left--) {
      if (in.readByte() != ROWS_AS_BEFORE) {
        rows = new KeyRange(readKey(in), readKey(in));
      }
      int family = in.readVarInt();
      var loggedAt = new Sequence(in.readVarLong(), in.readVarLong());
      read.add(new Horizon(family, rows, loggedAt, in.readVarLong()));
    }
    return new Horizons(read);
  }

  private static byte[] readKey(ByteReader in) {
    int from = in.skip(in.readVarInt());
    return Arrays.copyOfRange(in.array(), from, in.position());
  }
}
