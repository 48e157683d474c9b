package io.refloat.shard.expiry;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.ReturnedRows;
import io.refloat.shard.model.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some horizons, of which none covers another. A shard has at most one for each family, until it is
 * merged or the time goes back.
 *
 * @param lags hold later horizons back. They are logged, stored and inherited along with them
 */
public record Horizons(List<Horizon> all, WriterLags lags) {
  public static final Horizons NONE = new Horizons(List.of());

  private static final int ROWS_AS_BEFORE = 0;
  private static final int ROWS_FOLLOW = 1;

  /** In place of the count, from version 8 on. No earlier version stored a count of 0. */
  private static final int LAGS_FOLLOW = 0;

  public Horizons {
    all = List.copyOf(all);
  }

  public Horizons(List<Horizon> all) {
    this(all, WriterLags.NONE);
  }

  public boolean isEmpty() {
    return all.isEmpty() && lags.all().isEmpty();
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
                    && highestTimestamp < it.oldestKept()
                    && newest.isBefore(it.loggedAt())
                    && it.rows().covers(rows));
  }

  /** Those that hide what either does. */
  public Horizons plus(Horizons others) {
    return new Horizons(uncovered(all, others.all, Horizon::covers), lags.plus(others.lags));
  }

  static <T> List<T> uncovered(List<T> some, List<T> others, BiPredicate<T, T> covers) {
    var kept = new ArrayList<>(some);
    for (T added : others) {
      if (kept.stream().noneMatch(it -> covers.test(it, added))) {
        kept.removeIf(it -> covers.test(added, it));
        kept.add(added);
      }
    }
    return kept;
  }

  /** Those of the families that the table still has, less the rows that were away at the time. */
  public Horizons of(Schema schema) {
    return new Horizons(
        all.stream().flatMap(it -> partsOf(it, schema.withId(it.family()))).toList(),
        lags.only(it -> schema.withId(it.family()) != null));
  }

  private static Stream<Horizon> partsOf(Horizon horizon, @Nullable FamilySpec family) {
    if (family == null) {
      return Stream.empty();
    }
    List<Horizon> parts = List.of(horizon);
    for (ReturnedRows returned : family.returned().all()) {
      parts = parts.stream().flatMap(it -> it.sparing(returned)).toList();
    }
    return parts.stream();
  }

  /** For hiding cells: it leaves out the lags. */
  public Horizons only(Predicate<Horizon> wanted) {
    return new Horizons(all.stream().filter(wanted).toList());
  }

  public Horizons within(KeyRange range) {
    var clipped = new Horizons(all.stream().map(it -> it.within(range)).toList());
    return NONE.plus(
        new Horizons(clipped.only(it -> !it.rows().isEmpty()).all, lags.within(range)));
  }

  /** The same in an edit and in a sorted file. Keys may be long, so they are not repeated. */
  public void writeTo(ByteWriter out) {
    if (all.isEmpty() || !lags.all().isEmpty()) {
      out.writeVarLong(LAGS_FOLLOW);
      lags.writeTo(out);
    }
    out.writeVarLong(all.size());
    KeyRange rows = KeyRange.ALL;
    for (Horizon horizon : all) {
      if (horizon.rows().equals(rows)) {
        out.writeByte(ROWS_AS_BEFORE);
      } else {
        rows = horizon.rows();
        out.writeByte(ROWS_FOLLOW);
        writeRange(out, rows);
      }
      out.writeVarLong(horizon.family());
      out.writeVarLong(horizon.loggedAt().epoch());
      out.writeVarLong(horizon.loggedAt().counter());
      out.writeVarLong(horizon.oldestKept());
    }
  }

  public static Horizons readFrom(ByteReader in) {
    var read = new ArrayList<Horizon>();
    KeyRange rows = KeyRange.ALL;
    WriterLags lags = WriterLags.NONE;
    int count = in.readVarInt();
    if (count == LAGS_FOLLOW) {
      lags = WriterLags.readFrom(in);
      count = in.readVarInt();
    }
    for (int left = count; left > 0; left--) {
      if (in.readByte() != ROWS_AS_BEFORE) {
        rows = readRange(in);
      }
      int family = in.readVarInt();
      var loggedAt = new Sequence(in.readVarLong(), in.readVarLong());
      read.add(new Horizon(family, rows, loggedAt, in.readVarLong()));
    }
    return new Horizons(read, lags);
  }

  static void writeRange(ByteWriter out, KeyRange rows) {
    out.writeSized(rows.start(), 0, rows.start().length);
    out.writeSized(rows.end(), 0, rows.end().length);
  }

  static KeyRange readRange(ByteReader in) {
    return new KeyRange(readKey(in), readKey(in));
  }

  private static byte[] readKey(ByteReader in) {
    int from = in.skip(in.readVarInt());
    return Arrays.copyOfRange(in.array(), from, in.position());
  }
}
