package io.refloat.drill.bench;

/**
 * Each writer appends a batch of entries to a log of its own, waits for them, and does it again.
 */
record AppendPattern(int writers, int entryBytes, int batch) {}
