package io.refloat.storage;

import io.refloat.environment.clock.ClockReading;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The clocks of one node of storage.
 *
 * @param read asks that node, and never blocks
 */
public record NodeClock(String rack, Supplier<CompletableFuture<ClockReading>> read) {}
