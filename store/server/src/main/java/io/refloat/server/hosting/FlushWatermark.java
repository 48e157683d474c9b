package io.refloat.server.hosting;

/**
 * How much of a shard's history is in files.
 *
 * @param counter every edit of this epoch up to this one
 * @param inheritance every bequest with which the shard was opened
 */
record FlushWatermark(long counter, boolean inheritance) {
  boolean covers(FlushWatermark other) {
    return counter >= other.counter && (inheritance || !other.inheritance);
  }

  FlushWatermark raisedTo(FlushWatermark other) {
    return new FlushWatermark(Math.max(counter, other.counter), inheritance || other.inheritance);
  }
}
