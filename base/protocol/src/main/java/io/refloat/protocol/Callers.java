package io.refloat.protocol;

import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.refloat.protocol.security.AccessControl;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What a handler can learn of the caller whose call its thread has just been handed. */
public final class Callers {
  private static final Context.Key<Attributes> CONNECTION = Context.key("connection");
  private static final Context.Key<Duration> UPLOAD =
      Context.keyWithDefault("upload", Duration.ZERO);

  /** Lets handlers {@link #identify} their callers. */
  static final ServerInterceptor NOTING =
      new ServerInterceptor() {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
          return Contexts.interceptCall(
              Context.current().withValue(CONNECTION, call.getAttributes()), call, headers, next);
        }
      };

  private Callers() {}

  /**
   * Gives the caller's certificate, if any, and address, on any thread. That costs nothing until it
   * is asked.
   */
  public static Supplier<String> identify() {
    Context call = Context.current();
    return () -> {
      Attributes connection = CONNECTION.get(call);
      return connection == null ? "an unknown caller" : AccessControl.describePeerOf(connection);
    };
  }

  /**
   * Equal for the calls of one connection. Only the real network tells: otherwise none is equal.
   */
  public static Object connection() {
    Attributes connection = CONNECTION.get();
    Object address = connection == null ? null : connection.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    return address == null ? new Object() : address;
  }

  /**
   * The request has been on its way for at least so long. For a large one that is the time since
   * its headers came, and for others zero.
   */
  public static Duration uploadTime() {
    return UPLOAD.get();
  }

  /** Hands a request over, with its {@link #uploadTime}. */
  public static void afterUpload(Duration took, Runnable handOver) {
    Context.current().withValue(UPLOAD, took).run(handOver);
  }

  /** Makes something of a caller's hashes. */
  public interface Hashes<T> {
    T of(int connection, int machine, int holder);
  }

  /** For keeping track of very many callers. Only the real network tells: otherwise all are 0. */
  public static <T> T hashed(Hashes<T> result) {
    return connection() instanceof InetSocketAddress from
        ? result.of(
            Objects.hash(from.getPort() * 0x9E3779B97F4A7C15L, from.getAddress()),
            Objects.hashCode(from.getAddress()),
            AccessControl.caller().map(it -> it.name().hashCode()).orElse(0))
        : result.of(0, 0, 0);
  }

  /**
   * Says on any thread whether the caller's connection keeps its {@link ReplyPace}. Only the real
   * network tells: otherwise it does not.
   */
  public static BooleanSupplier keepsPace() {
    Attributes connection = CONNECTION.get();
    ReplyPace pace = connection == null ? null : connection.get(ReplyPace.OF_CONNECTION);
    return () -> pace != null && pace.isKept();
  }

  /**
   * Runs {@code letGo} once the call that this thread is handling has ended, answered or not. Held
   * calls are then as bounded as a port's streams, however fast callers come and go. Only the real
   * network tells, so the handler still needs a time limit.
   */
  public static void whenGone(Runnable letGo) {
    Context.current().addListener(ended -> letGo.run(), Runnable::run);
  }
}
