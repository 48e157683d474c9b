package io.refloat.fileservice.catalog.raft;

import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * One search for a majority that has seen no later term than the leader's. Any majority proves it,
 * so those who made the last one are asked first, and the rest only if one of them fails or is
 * slow.
 */
final class LeadershipCheck {
  private final VoterSet roster;
  private final Function<Address, CompletableFuture<Boolean>> isInTerm;
  private final Environment environment;
  private final Set<Address> agreeing = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Set<Address>> majority = new CompletableFuture<>();
  private final AtomicBoolean restAsked = new AtomicBoolean();

  LeadershipCheck(
      VoterSet roster,
      Function<Address, CompletableFuture<Boolean>> isInTerm,
      Environment environment) {
    this.roster = roster;
    this.isInTerm = isInTerm;
    this.environment = environment;
  }

  /** Completes with a majority, or with nobody if there is none. Called once. */
  CompletableFuture<Set<Address>> run(Set<Address> likely, Duration slow) {
    List<Address> everyone = List.copyOf(roster.everyone());
    List<CompletableFuture<Boolean>> first =
        ask(everyone.stream().filter(likely::contains).toList());
    Runnable askRest =
        () -> {
          if (!majority.isDone() && !restAsked.getAndSet(true)) {
            var rest = ask(everyone.stream().filter(it -> !likely.contains(it)).toList());
            allOf(first).runAfterBoth(allOf(rest), () -> majority.complete(Set.of()));
          }
        };
    first.forEach(answer -> answer.thenAccept(agrees -> runUnless(agrees, askRest)));
    allOf(first).thenRun(askRest);
    Environment.Alarm late = environment.after(environment.stretched(slow), askRest);
    return majority.whenComplete((_, _) -> late.cancel());
  }

  private List<CompletableFuture<Boolean>> ask(List<Address> members) {
    return members.stream()
        .map(it -> isInTerm.apply(it).exceptionally(_ -> false).thenApply(yes -> count(it, yes)))
        .toList();
  }

  private boolean count(Address member, boolean agrees) {
    if (agrees && agreeing.add(member) && roster.isMajority(agreeing)) {
      majority.complete(Set.copyOf(agreeing));
    }
    return agrees;
  }

  private static void runUnless(boolean condition, Runnable action) {
    if (!condition) {
      action.run();
    }
  }

  private static CompletableFuture<Void> allOf(Collection<CompletableFuture<Boolean>> answers) {
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
  }
}
