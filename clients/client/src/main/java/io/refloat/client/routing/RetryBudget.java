package io.refloat.client.routing;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * How many of the requests that servers have shed may be sent again. Answers earn it, so retries
 * add at most a tenth to what an overloaded cluster gets done for this client. For any thread.
 */
final class RetryBudget {
  private static final int ANSWERS_PER_RETRY = 10;

  /** Few, since thousands of clients may spend theirs at once. */
  private static final int MOST = 10 * ANSWERS_PER_RETRY;

  private final AtomicInteger answers = new AtomicInteger(MOST);

  void answered() {
    if (answers.get() < MOST) {
      answers.incrementAndGet();
    }
  }

  boolean trySpend() {
    return answers.getAndUpdate(it -> it < ANSWERS_PER_RETRY ? it : it - ANSWERS_PER_RETRY)
        >= ANSWERS_PER_RETRY;
  }
}
