package io.refloat.gateway.filter;

import io.refloat.filter.FilterMeter;

/** A meter that only adds up. */
final class CountingMeter implements FilterMeter {
  long steps;
  long bytes;

  @Override
  public void compute(long more) {
    steps += more;
  }

  @Override
  public void allocate(long more) {
    bytes += more;
  }
}
