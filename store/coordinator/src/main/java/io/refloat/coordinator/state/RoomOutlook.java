package io.refloat.coordinator.state;

import java.time.Duration;

/** What is known of storage's room at an instant of the engine's clock. It is not logged. */
public interface RoomOutlook {
  RoomOutlook AMPLE =
      new RoomOutlook() {
        @Override
        public boolean doubtsFlushes(Duration now) {
          return false;
        }

        @Override
        public boolean lacksRoomFor(TableState table, Duration now) {
          return false;
        }

        @Override
        public int referencesThatGiveWay(String path) {
          return 0;
        }
      };

  /** Whether disks are full, but not so full that a new undo would give way at once. */
  boolean doubtsFlushes(Duration now);

  /** Whether the table has much to flush on full disks, to which its undo would not give way. */
  boolean lacksRoomFor(TableState table, Duration now);

  /**
   * How many references of undo snapshots to a file would go if no other were left. Full disks may
   * be waiting for the compaction that lets go of the others, and that gets the reserve only if it
   * frees room.
   */
  int referencesThatGiveWay(String path);
}
