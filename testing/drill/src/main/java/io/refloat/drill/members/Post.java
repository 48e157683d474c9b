package io.refloat.drill.members;

import io.grpc.MethodDescriptor;
import io.refloat.drill.members.Wire.Letter;
import io.refloat.environment.Environment;
import io.refloat.protocol.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Carries a member's calls to the others, trying until they arrive, and keeps their letters. */
final class Post {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration AGAIN_AFTER = Duration.ofMillis(100);
  private static final Duration LINGER = Duration.ofSeconds(3);

  private final Environment environment;
  private final Network network;
  private final Roster roster;
  private final Map<Slot, CompletableFuture<Letter>> inbox = new ConcurrentHashMap<>();
  private final Queue<CompletableFuture<?>> outbox = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;
  private volatile @Nullable Letter lastSent;

  private record Slot(int step, int member) {}

  Post(Environment environment, Network network, Roster roster) {
    this.environment = environment;
    this.network = network;
    this.roster = roster;
  }

  <Q, R> CompletableFuture<R> ask(int member, MethodDescriptor<Q, R> method, Q request) {
    var reply = new CompletableFuture<R>();
    attempt(member, method, request, reply);
    return reply;
  }

  private <Q, R> void attempt(
      int member, MethodDescriptor<Q, R> method, Q request, CompletableFuture<R> reply) {
    network
        .call(roster.addresses().get(member), method, request, TIMEOUT)
        .whenComplete(
            (answer, failure) -> {
              if (failure == null) {
                reply.complete(answer);
              } else if (closed) {
                reply.completeExceptionally(failure);
              } else {
                environment.after(AGAIN_AFTER, () -> attempt(member, method, request, reply));
              }
            });
  }

  <Q> void tellOthers(MethodDescriptor<Q, ?> method, Q news) {
    outbox.removeIf(CompletableFuture::isDone);
    members()
        .filter(member -> member != roster.member())
        .forEach(member -> outbox.add(ask(member, method, news)));
  }

  void receive(Letter letter) {
    slot(letter.step(), letter.member()).complete(letter);
  }

  /** Sends this member's letter, and gives everybody's of the same step. */
  List<Letter> exchange(Letter own, Duration patience) throws InterruptedException {
    lastSent = own;
    receive(own);
    tellOthers(Wire.TELL, own);
    List<CompletableFuture<Letter>> letters =
        members().mapToObj(member -> slot(own.step(), member)).toList();
    if (!allEndWithin(letters, patience)) {
      throw new IllegalStateException(
          "waited %d s in vain at '%s' for %s"
              .formatted(
                  patience.toSeconds(), own.topic(), String.join(", ", missingAt(own.step()))));
    }
    return letters.stream().map(CompletableFuture::join).toList();
  }

  /** How many letters of the next step are here. */
  int early() {
    Letter own = lastSent;
    return own == null ? 0 : roster.addresses().size() - missingAt(own.step() + 1).size();
  }

  Optional<String> awaited() {
    Letter own = lastSent;
    List<String> missing = own == null ? List.of() : missingAt(own.step());
    return own == null || missing.isEmpty()
        ? Optional.empty()
        : Optional.of("at '%s' for %s".formatted(own.topic(), String.join(", ", missing)));
  }

  private List<String> missingAt(int step) {
    return members().filter(it -> !slot(step, it).isDone()).mapToObj(roster::nameOf).toList();
  }

  /** Gives what has been sent a little time to arrive. */
  void close() throws InterruptedException {
    try {
      allEndWithin(List.copyOf(outbox), LINGER);
    } finally {
      closed = true;
    }
  }

  private boolean allEndWithin(List<? extends CompletableFuture<?>> futures, Duration time)
      throws InterruptedException {
    try {
      environment.await(CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new)), time);
      return true;
    } catch (ExecutionException | TimeoutException e) {
      return false;
    }
  }

  private CompletableFuture<Letter> slot(int step, int member) {
    return inbox.computeIfAbsent(new Slot(step, member), _ -> new CompletableFuture<>());
  }

  private IntStream members() {
    return IntStream.range(0, roster.addresses().size());
  }
}
