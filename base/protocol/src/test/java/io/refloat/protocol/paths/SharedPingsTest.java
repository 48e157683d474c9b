package io.refloat.protocol.paths;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.paths.PeerChannel.Echo;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedPingsTest {
  private static final Address TARGET = new Address("127.0.0.1", 1);

  private final AtomicInteger pings = new AtomicInteger();
  private final CompletableFuture<Echo> first = new CompletableFuture<>();
  private final Queue<Echo> heard = new ConcurrentLinkedQueue<>();
  private final SharedPings shared =
      new SharedPings(
          target -> pings.incrementAndGet() == 1 ? first.join() : Echo.REFUSED,
          Duration.ofMillis(1),
          Environment.system());

  @Test
  void allWhoAskDuringAPingShareTheNextAndNeverGetTheOlderAnswer() throws InterruptedException {
    Thread early = ask();
    await().until(() -> pings.get() == 1);
    List<Thread> later = Stream.generate(this::ask).limit(50).toList();
    await().until(() -> later.stream().allMatch(it -> it.getState() == Thread.State.WAITING));

    first.complete(Echo.ANSWERED);
    early.join();
    for (Thread asker : later) {
      asker.join();
    }

    assertThat(pings).hasValue(2);
    assertThat(heard).hasSize(51).containsOnlyOnce(Echo.ANSWERED).doesNotContain(Echo.NONE);
  }

  private Thread ask() {
    return Environment.system().startDedicated("ask", () -> heard.add(shared.ask(TARGET)));
  }
}
