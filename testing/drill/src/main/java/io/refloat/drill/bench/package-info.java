/** Benchmarks, which run in the frame of a drill but with no faults. */
package io.refloat.drill.bench;
