package io.refloat.cli.frame;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** Where this process logs. REFLOAT_LOG (error, warn, info or debug) overrides how much. */
public final class Logging {
  private static final String PATTERN =
      "%d{yyyy-MM-dd HH:mm:ss.SSS} %-5level [%thread] %logger{0}: %msg%n";

  private static final int MOST_WAITING_LINES = 10_000;

  private static final ScopedValue<Boolean> SILENCED = ScopedValue.newInstance();

  private Logging() {}

  /** Runs {@code work}, and drops what it logs on this thread. */
  public static void silently(Runnable work) {
    ScopedValue.where(SILENCED, true).run(work);
  }

  /** A command is silent unless asked, so that a failure is its only line on standard error. */
  public static void forCommand() {
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    configure(System.err, Level.OFF);
  }

  /** A node logs to standard error. */
  public static void forNode() {
    configure(System.err, Level.INFO);
  }

  /**
   * Has a thread of its own write what {@code source} logs, since a slow disk must not stop the
   * thread that logs it. Lines that find no room to wait in are dropped.
   */
  public static void inBackground(Class<?> source) {
    var context = (LoggerContext) LoggerFactory.getILoggerFactory();
    var queue = new AsyncAppender();
    queue.setContext(context);
    queue.setQueueSize(MOST_WAITING_LINES);
    queue.setDiscardingThreshold(0);
    queue.setNeverBlock(true);
    queue.addFilter(new UnlessSilenced());
    queue.addAppender(appender(context, System.err));
    queue.start();
    context.getLogger(source).setAdditive(false);
    context.getLogger(source).addAppender(queue);
  }

  /** A drill logs to a file, which is kept with those of its nodes. */
  public static void toFile(Path file) throws IOException {
    configure(Files.newOutputStream(file), Level.INFO);
  }

  private static void configure(OutputStream destination, Level usual) {
    var context = (LoggerContext) LoggerFactory.getILoggerFactory();
    Level ours = Level.toLevel(System.getenv("REFLOAT_LOG"), usual);
    context.getLogger("io.refloat").setLevel(ours);
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(ours.isGreaterOrEqual(Level.WARN) ? ours : Level.WARN);
    // Hadoop's client prints a stack for each try that fails, and our own code reports the outcome.
    for (String name : List.of("DataStreamer", "DFSClient")) {
      context
          .getLogger("org.apache.hadoop.hdfs." + name)
          .setLevel(ours.isGreaterOrEqual(Level.INFO) ? Level.ERROR : null);
    }
    // gRPC prints a stack for each reply whose caller has given up, when time is shortest anyway.
    context
        .getLogger("io.grpc.netty.NettyServerHandler")
        .setLevel(ours.isGreaterOrEqual(Level.INFO) ? Level.ERROR : null);
    // Detached but not stopped, which would close standard error.
    root.iteratorForAppenders().forEachRemaining(root::detachAppender);
    if (!ours.equals(Level.OFF)) {
      root.addAppender(appender(context, destination));
    }
  }

  private static OutputStreamAppender<ILoggingEvent> appender(
      LoggerContext context, OutputStream destination) {
    var encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern(PATTERN);
    encoder.start();
    var appender = new OutputStreamAppender<ILoggingEvent>();
    appender.setContext(context);
    appender.setEncoder(encoder);
    appender.setOutputStream(destination);
    appender.addFilter(new UnlessSilenced());
    appender.start();
    return appender;
  }

  private static final class UnlessSilenced extends Filter<ILoggingEvent> {
    @Override
    public FilterReply decide(ILoggingEvent event) {
      return SILENCED.isBound() ? FilterReply.DENY : FilterReply.NEUTRAL;
    }
  }
}
