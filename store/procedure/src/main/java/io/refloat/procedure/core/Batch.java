package io.refloat.procedure.core;

import java.util.List;

/** Records to append to the log, and the effects and replies to release once they are durable. */
public record Batch<E>(byte[] bytes, int records, List<E> effects, List<Runnable> replies) {}
