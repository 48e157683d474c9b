package io.refloat.filter;

/** Is told what a filter costs, and stops it by throwing. */
public interface FilterMeter {
  /** Steps of a few nanoseconds each. */
  void compute(long steps);

  void allocate(long bytes);
}
