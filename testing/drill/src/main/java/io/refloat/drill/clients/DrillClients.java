package io.refloat.drill.clients;

import io.refloat.client.ClientOptions;
import java.time.Duration;

/** Many checks fail only by a client's timeout, so it must not grow with the library's default. */
public final class DrillClients {
  /** A shard is back within 60 s of detection, and no drill's fault takes over 10 s to detect. */
  public static final ClientOptions OPTIONS =
      ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(70));

  private DrillClients() {}
}
