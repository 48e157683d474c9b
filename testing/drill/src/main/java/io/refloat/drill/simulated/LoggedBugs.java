package io.refloat.drill.simulated;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import io.refloat.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Fails a run in which a node logs an error. Nodes outlive their own bugs, by resigning and reading
 * their state afresh, so clients may see nothing. No fault is a reason for more than a warning.
 */
public final class LoggedBugs extends UnsynchronizedAppenderBase<ILoggingEvent>
    implements AutoCloseable {
  private final Logger logger = (Logger) LoggerFactory.getLogger("io.refloat");
  private final @Nullable Level levelBefore = logger.getLevel();
  private final List<String> expected = new ArrayList<>();
  private @Nullable SimulatedNode driver;

  /** Watches until it is closed. */
  public void watch(SimulatedNode driver) {
    this.driver = driver;
    if (!logger.isErrorEnabled()) {
      logger.setLevel(Level.ERROR);
    }
    start();
    logger.addAppender(this);
  }

  /** Lets errors pass that begin so, for a run that goes beyond the fault model. */
  void expect(String beginning) {
    expected.add(beginning);
  }

  @Override
  protected void append(ILoggingEvent event) {
    if (driver != null
        && event.getLevel().equals(Level.ERROR)
        && expected.stream().noneMatch(event.getFormattedMessage()::startsWith)) {
      Throwable bug =
          event.getThrowableProxy() instanceof ThrowableProxy it ? it.getThrowable() : null;
      String message =
          "'%s' logged an error: %s: %s"
              .formatted(event.getThreadName(), event.getFormattedMessage(), bug);
      // On a thread of its own, since the logger would swallow it here.
      driver.start(
          "logged bugs",
          () -> {
            throw new AssertionError(message, bug);
          });
    }
  }

  @Override
  public void close() {
    logger.detachAppender(this);
    logger.setLevel(levelBefore);
  }
}
