package io.refloat.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.refloat.protocol.security.HandshakeBudget.Turn;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeBudgetTest {
  private final HandshakeBudget budget = new HandshakeBudget();
  private final EventLoop loop = new DefaultEventLoop();
  private final BlockingQueue<String> served = new LinkedBlockingQueue<>();

  @AfterEach
  void stop() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  /** In one queue no handshake would end, and earn its time back, until a whole crowd had begun. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void handshakesThatHaveBegunAndNewOnesDoNotWaitForEachOther(boolean crowdHasBegun)
      throws InterruptedException {
    loop.execute(
        () -> {
          long debt = exhaust();
          for (int machine = 0; machine < 600; machine++) {
            queue("crowd-" + machine, crowdHasBegun);
          }
          queue("other", !crowdHasBegun);
          budget.refund(debt);
        });

    assertThat(List.of(served.take(), served.take())).contains("other");
  }

  private long exhaust() {
    long debt = 0;
    while (debt < Duration.ofMinutes(1).toNanos()) {
      debt += budget.charge(Long.MAX_VALUE);
    }
    return debt;
  }

  private void queue(String machine, boolean begun) {
    budget.mayRunOrQueue(machine, new Turn(loop, begun, () -> served.add(machine)));
  }
}
