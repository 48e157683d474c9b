package io.refloat.server.recovery;

import java.util.List;

/**
 * A splitter's answer to an {@link EditQuery}.
 *
 * @param stoppedAt the first entry that it does not cover, or {@link #WHOLE}
 */
public record EditAnswer(List<EditGroup> groups, long stoppedAt) {
  static final long WHOLE = 0;
}
