package io.refloat.protocol.sockets;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import java.lang.management.ManagementFactory;
import java.net.ConnectException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This process's limit on open files, and whether its connections have met it. Thread-safe. */
public final class FileDescriptors {
  private static final Logger log = LoggerFactory.getLogger(FileDescriptors.class);

  /** Asking the system is slow beside a process's start, and it never allows fewer than this. */
  public static final int ALWAYS_ALLOWED = 256;

  private static final long LASTS_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long WARN_EVERY_NANOS = Duration.ofSeconds(10).toNanos();

  private static final AtomicLong warnedNanos =
      new AtomicLong(System.nanoTime() - WARN_EVERY_NANOS);
  private static volatile long ranOutNanos = System.nanoTime() - LASTS_NANOS;

  /** Nothing has been sent, and it says nothing of the peer. */
  public static final class NoneLeftException extends ConnectException {
    NoneLeftException() {
      super("this process has too many open files for another connection: raise `ulimit -n`");
    }
  }

  private FileDescriptors() {}

  public static long limit() {
    return Limit.FILES;
  }

  /** For those that it makes. The rest is for its files, and for any that have yet to close. */
  public static long roomForConnections() {
    return limit() / 8 * 7;
  }

  /** Whether a connection has just failed for want of one, so that more would fail too. */
  public static boolean haveRunOut() {
    return System.nanoTime() - ranOutNanos < LASTS_NANOS;
  }

  /** The same factory, whose failure for want of a descriptor is noted and says so. */
  public static ChannelFactory<Channel> explaining(
      ChannelFactory<? extends Channel> sockets, Runnable makeRoom) {
    return () -> {
      try {
        return sockets.newChannel();
      } catch (ChannelException e) {
        if (!isForWantOfOne(e)) {
          throw e;
        }
        makeRoom.run();
        throw new ChannelException(ranOut());
      }
    };
  }

  private static boolean isForWantOfOne(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (String.valueOf(cause.getMessage()).contains("Too many open files")) {
        return true;
      }
    }
    return false;
  }

  private static NoneLeftException ranOut() {
    var failure = new NoneLeftException();
    long now = System.nanoTime();
    ranOutNanos = now;
    long warned = warnedNanos.get();
    if (now - warned >= WARN_EVERY_NANOS && warnedNanos.compareAndSet(warned, now)) {
      log.warn("Cannot connect, since {}", failure.getMessage());
    }
    return failure;
  }

  private static final class Limit {
    static final long FILES =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
  }
}
