package io.refloat.coordinator.format;

import io.refloat.coordinator.state.RoomRecord;
import io.refloat.coordinator.state.RoomRecord.Shortage;
import java.util.List;
import java.util.Optional;

/** The stored form of a {@link RoomRecord}. */
final class RoomCodec {
  static final int CHANGE = 240;

  private static final List<Shortage> SHORTAGES =
      List.of(Shortage.NONE, Shortage.NEARLY_FULL, Shortage.FULL, Shortage.EXHAUSTED);

  private RoomCodec() {}

  static void write(StateEncoder out, RoomRecord room) {
    out.choice(room.shortage(), SHORTAGES)
        .choice(room.accepted(), SHORTAGES)
        .flag(room.lacksNodes())
        .flag(room.excusedSince().isPresent());
    room.excusedSince().ifPresent(out::millis);
  }

  static RoomRecord read(StateDecoder in) {
    return new RoomRecord(
        in.choice(SHORTAGES),
        in.choice(SHORTAGES),
        in.flag(),
        in.flag() ? Optional.of(in.millis()) : Optional.empty());
  }
}
