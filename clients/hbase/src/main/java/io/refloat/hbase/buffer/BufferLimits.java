package io.refloat.hbase.buffer;

import org.apache.hadoop.conf.Configuration;

/**
 * When a buffer is sent.
 *
 * @param mutations no limit unless it is positive
 * @param millis how long its first mutation may wait; for ever unless it is positive
 */
record BufferLimits(long bytes, int mutations, long millis) {
  static BufferLimits of(Configuration settings) {
    return new BufferLimits(
        settings.getLong("hbase.client.write.buffer", 2 << 20),
        settings.getInt("hbase.client.write.buffer.maxmutations", -1),
        settings.getLong("hbase.client.write.buffer.periodicflush.timeout.ms", 0));
  }

  BufferLimits withBytes(long bytes) {
    return new BufferLimits(bytes, mutations, millis);
  }

  BufferLimits withMutations(int mutations) {
    return new BufferLimits(bytes, mutations, millis);
  }

  BufferLimits withMillis(long millis) {
    return new BufferLimits(bytes, mutations, Math.max(0, millis));
  }
}
