package io.refloat.cli;

import io.refloat.client.ClientOptions;
import java.time.Duration;

/** Many checks fail only by a client's timeout, so it must not grow with the library's default. */
public final class TestClients {
  public static final ClientOptions OPTIONS =
      ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(70));

  private TestClients() {}
}
