package io.refloat.protocol.probes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.protocol.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResolvedAddressesTest {
  private static final List<Address> NODES =
      IntStream.range(0, 600).mapToObj(it -> new Address("node-" + it, 1)).toList();

  @Test
  void aSilentNameServiceHoldsAFewPlatformThreadsAndEveryKnownNameStillResolves() {
    var isSilent = new AtomicBoolean();
    var isBack = new CompletableFuture<Boolean>();
    Queue<Thread> held = new ConcurrentLinkedQueue<>();
    var addresses =
        new ResolvedAddresses(
            address -> {
              if (isSilent.get()) {
                held.add(Thread.currentThread());
                isBack.join();
              }
              return new InetSocketAddress(InetAddress.getLoopbackAddress(), address.port());
            },
            Duration.ofNanos(1));
    var used = new AtomicInteger();
    NODES.forEach(node -> addresses.resolve(node, found -> used.incrementAndGet()));
    await().atMost(Duration.ofMinutes(1)).until(() -> used.get() == NODES.size());

    isSilent.set(true);
    try {
      NODES.forEach(node -> addresses.resolve(node, found -> used.incrementAndGet()));
      await().atMost(Duration.ofMinutes(1)).until(() -> !held.isEmpty());

      assertThat(used).hasValue(2 * NODES.size());
      assertThat(held).hasSizeLessThan(10).allMatch(it -> it.getName().startsWith("look-up-again"));
    } finally {
      isBack.complete(true);
    }
  }
}
