package io.refloat.server.hosting;

/**
 * How much of a shard's history is in files.
 *
 * @param counter every edit of this epoch up to this one
 * @param inheritance every bequest with which the shard was opened
 */
record Watermark(long counter, boolean inheritance) {
  boolean covers(Watermark other) {
    return counter >= other.counter && (inheritance || !other.inheritance);
  }

  Watermark raisedTo(Watermark other) {
    return new Watermark(Math.max(counter, other.counter), inheritance || other.inheritance);
  }
}
