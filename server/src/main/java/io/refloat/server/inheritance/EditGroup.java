package io.refloat.server.inheritance;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The unflushed edits of one epoch in one stretch.
 *
 * @param content back to back and in order, or null if they did not fit in the heir's allowance
 */
public record EditGroup(long epoch, long edits, long bytes, @Nullable ByteBuffer content) {}
