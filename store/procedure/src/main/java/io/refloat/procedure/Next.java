package io.refloat.procedure;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** How one run of a step ended. {@link Step} makes these, and says what each means. */
public sealed interface Next {
  /** The step is over. */
  record Done() implements Next {}

  /** The step runs again when one of the keys is woken, or after the limit. */
  record Wait(List<?> keys, Optional<Duration> limit) implements Next {}

  /** The step is over when the children that it spawned have completed. */
  record Join() implements Next {}

  /** The step runs again after a delay. */
  record Retry(String reason) implements Next {}

  /** The step cannot be done. */
  record Fail(String reason) implements Next {}
}
