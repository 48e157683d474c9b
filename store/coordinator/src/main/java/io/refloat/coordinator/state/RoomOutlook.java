package io.refloat.coordinator.state;

/** What is known of storage's room just now. It is not logged. */
public interface RoomOutlook {
  RoomOutlook AMPLE =
      new RoomOutlook() {
        @Override
        public boolean isFull() {
          return false;
        }

        @Override
        public boolean hasMuchToFlush(TableState table) {
          return false;
        }
      };

  /** Whether disks refuse writes, so that a flush may find no room. */
  boolean isFull();

  /** Whether a shard of the table last reported more than exhausted disks let it flush. */
  boolean hasMuchToFlush(TableState table);
}
