package io.refloat.fileservice.catalog.raft;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Why one run of Ratis can no longer be trusted, whichever of its parts found out. */
final class RunFailure {
  private final AtomicReference<@Nullable Throwable> first = new AtomicReference<>();

  /** Only the first is kept, since the later ones follow from it. */
  void report(Throwable cause) {
    first.compareAndSet(null, cause);
  }

  void requireNone() throws IOException {
    Throwable cause = first.get();
    if (cause != null) {
      throw new IOException("the log has failed: " + cause, cause);
    }
  }
}
