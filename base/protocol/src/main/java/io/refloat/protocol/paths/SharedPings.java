package io.refloat.protocol.paths;

import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.paths.PeerChannel.Echo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Answers each question about a target by a ping that began after it was asked. All who ask during
 * one share the next. Every client asks about a server that is merely busy, and a ping for each,
 * perhaps on a new connection, would keep it so. Thread-safe. See
 * journal/bugs/relays-kept-a-busy-server-busy.md.
 */
final class SharedPings {
  private final Function<Address, Echo> ping;
  private final Duration restAfterAnswer;
  private final Environment environment;

  /** Guarded by this, as is {@link Round#hasBegun}. */
  private final Map<Address, Round> latest = new HashMap<>();

  private static final class Round {
    final CompletableFuture<Echo> echo = new CompletableFuture<>();
    final CompletableFuture<Boolean> over = new CompletableFuture<>();
    boolean hasBegun;
  }

  /** Only a target that has answered gets a rest, so that no sign of a death waits for one. */
  SharedPings(Function<Address, Echo> ping, Duration restAfterAnswer, Environment environment) {
    this.ping = ping;
    this.restAfterAnswer = restAfterAnswer;
    this.environment = environment;
  }

  /** Blocks. */
  Echo ask(Address target) {
    var own = new Round();
    Round earlier;
    boolean isShared;
    synchronized (this) {
      earlier = latest.get(target);
      isShared = earlier != null && !earlier.hasBegun;
      if (!isShared) {
        latest.put(target, own);
      }
    }
    if (earlier != null) {
      if (isShared) {
        return earlier.echo.join();
      }
      earlier.over.join();
    }
    return run(own, target);
  }

  private Echo run(Round round, Address target) {
    synchronized (this) {
      round.hasBegun = true;
    }
    try {
      round.echo.complete(ping.apply(target));
    } finally {
      round.echo.complete(Echo.NONE);
      Duration rest = round.echo.join() == Echo.ANSWERED ? restAfterAnswer : Duration.ZERO;
      environment.after(rest, () -> end(round, target));
    }
    return round.echo.join();
  }

  private void end(Round round, Address target) {
    synchronized (this) {
      latest.remove(target, round);
    }
    round.over.complete(true);
  }
}
