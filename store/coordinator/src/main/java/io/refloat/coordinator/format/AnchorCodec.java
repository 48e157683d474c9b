package io.refloat.coordinator.format;

import io.refloat.environment.clock.Anchor;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.ClockAnchor;

/** The stored form of a clock's anchor. */
final class AnchorCodec {
  /** That of a record of the time which has anchors. */
  static final int CHANGE = 230;

  private AnchorCodec() {}

  static void write(StateEncoder out, Anchor anchor) {
    out.bytes(TimeWire.encode(anchor).toByteArray());
  }

  static Anchor read(StateDecoder in) {
    return TimeWire.decode(in.message(ClockAnchor.parser()));
  }
}
