package io.refloat.protocol;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.environment.Environment;
import io.refloat.protocol.security.KeyRedaction;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The handlers of one port. A handler refuses a call with a {@link StatusRuntimeException}; an
 * {@link IllegalArgumentException} becomes {@code INVALID_ARGUMENT}, and anything else is a bug.
 */
public final class Routes {
  private static final Logger log = LoggerFactory.getLogger(Routes.class);

  /** For each method: several for each node of the largest cluster. */
  static final int MOST_BLOCKED = 8_192;

  private final Map<String, Route<?, ?>> byName = new LinkedHashMap<>();
  private Optional<Beat> beat = Optional.empty();

  /** Has the port take patient requests in on this beat. */
  public Routes keep(Beat beat) {
    this.beat = Optional.of(beat).filter(Beat::isKept);
    return this;
  }

  public Optional<Beat> beat() {
    return beat;
  }

  /** Adds a handler that is called on a network thread, and so must not block. */
  public <Q, R> Routes add(
      MethodDescriptor<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    return add(method, Long.MAX_VALUE, handler);
  }

  /**
   * Adds a handler whose large requests are refused with {@code RESOURCE_EXHAUSTED}, unread, while
   * {@code arrivingBytes} of them are on their way in.
   */
  public <Q, R> Routes add(
      MethodDescriptor<Q, R> method,
      long arrivingBytes,
      Function<Q, CompletableFuture<R>> handler) {
    return add(new Route<>(method, arrivingBytes, null, handler));
  }

  /**
   * The same for a handler that counts the memory of its requests itself. A large one is refused
   * unparsed unless {@code hasRoom} for the heap that it would take.
   */
  public <Q, R> Routes add(
      MethodDescriptor<Q, R> method,
      long arrivingBytes,
      LongPredicate hasRoom,
      Function<Q, CompletableFuture<R>> handler) {
    return add(new Route<>(method, arrivingBytes, hasRoom, handler));
  }

  private Routes add(Route<?, ?> route) {
    String name = route.method().getFullMethodName();
    if (byName.putIfAbsent(name, route) != null) {
      throw new IllegalStateException("two handlers for " + name);
    }
    return this;
  }

  /**
   * Adds a handler that gets a thread of its own for each call. Such a thread outlives a caller who
   * leaves, so beyond {@link #MOST_BLOCKED} of them a call is refused with {@code UNAVAILABLE}.
   */
  public <Q, R> Routes addBlocking(
      MethodDescriptor<Q, R> method, Environment environment, BlockingHandler<Q, R> handler) {
    var room = new Semaphore(MOST_BLOCKED);
    return add(
        method,
        request -> {
          if (!room.tryAcquire()) {
            throw Status.UNAVAILABLE
                .withDescription("too many such calls are waiting")
                .asRuntimeException();
          }
          var reply = new CompletableFuture<R>();
          environment.start(
              method.getFullMethodName(),
              () -> {
                try {
                  reply.complete(handler.handle(request));
                } catch (Exception | Error e) {
                  reply.completeExceptionally(e);
                } finally {
                  room.release();
                }
              });
          return reply;
        });
  }

  /** Calls a handler from within the process, on the caller's thread. It never throws. */
  @SuppressWarnings("unchecked") // a route has the types of its method
  public <Q, R> CompletableFuture<R> answer(MethodDescriptor<Q, R> method, Q request) {
    Route<Q, R> route = (Route<Q, R>) byName.get(method.getFullMethodName());
    return route == null
        ? CompletableFuture.failedFuture(Status.UNIMPLEMENTED.asRuntimeException())
        : route.answer(request);
  }

  /** Every handler, for a {@link Network} to serve. */
  public Collection<Route<?, ?>> all() {
    return Collections.unmodifiableCollection(byName.values());
  }

  /** Answers one request, and may block. */
  public interface BlockingHandler<Q, R> {
    R handle(Q request) throws Exception;
  }

  /** A method and its handler. */
  public record Route<Q, R>(
      MethodDescriptor<Q, R> method,
      long arrivingBytes,
      @Nullable LongPredicate hasRoom,
      Function<Q, CompletableFuture<R>> handler) {
    /** Calls the handler, and never throws. */
    public CompletableFuture<R> answer(Q request) {
      return answerUnlessRefused(() -> request);
    }

    /** The same for a request that holds memory until it is answered, or the handler counts it. */
    CompletableFuture<R> answerScreened(Screened<Q> screened) {
      CompletableFuture<R> reply = answerUnlessRefused(screened.request());
      Runnable release = screened.release(); // so that waiting for the reply keeps no request
      if (hasRoom != null) {
        release.run();
      } else {
        reply.whenComplete((value, failure) -> release.run());
      }
      return KeyRedaction.isDueFor(method) ? reply.thenApply(KeyRedaction::applyTo) : reply;
    }

    RequestScreen<Q> screen(RequestMemory memory) {
      return new RequestScreen<>(
          method.getRequestMarshaller(),
          RequestLimit.of(method),
          memory.partFor(method),
          hasRoom != null ? hasRoom : bytes -> true);
    }

    private CompletableFuture<R> answerUnlessRefused(Supplier<Q> request) {
      try {
        return handler.apply(request.get());
      } catch (RuntimeException e) {
        return CompletableFuture.failedFuture(e);
      }
    }

    /** What the caller is told of a handler's failure. */
    public Status statusOf(Throwable failure) {
      Throwable cause = failure.getCause();
      if (cause != null
          && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
        return statusOf(cause);
      }
      if (failure instanceof StatusRuntimeException refusal) {
        return refusal.getStatus().withCause(null);
      }
      if (failure instanceof IllegalArgumentException) {
        return Status.INVALID_ARGUMENT.withDescription(failure.getMessage());
      }
      log.error("{} failed", method.getFullMethodName(), failure);
      return Status.INTERNAL.withDescription(failure.toString());
    }
  }
}
