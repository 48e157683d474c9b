package io.refloat.fileservice.catalog.client;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.LocateReply;
import io.refloat.protocol.files.LocateRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's belief about who leads the catalog. It asks all members at once, so a silent one
 * delays nothing, and all of the client's calls share the one search. It follows one catalog for
 * life: any other would take our files for absent.
 *
 * <p>A leader that its followers hear is never replaced, though no client may reach it. While it
 * does not answer us, one of those followers stands in for it.
 */
final class LeaderFinder {
  private static final Logger log = LoggerFactory.getLogger(LeaderFinder.class);
  private static final Duration BETWEEN_SEARCHES = Duration.ofMillis(25);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** So that a client has heard of a new member before it needs it. */
  private static final Duration REFRESH_EVERY = Duration.ofSeconds(5);

  private final Network network;
  private final Environment environment;
  private final List<Address> seeds;
  private final Set<Address> beingAsked = new HashSet<>();
  private final Set<Address> unreachable = new HashSet<>();
  private final Set<Signal> waiting = new LinkedHashSet<>();
  private List<Address> learned = List.of();
  private int catalog;
  private @Nullable String wrongCatalog;
  private long term;
  private @Nullable Contact leader;
  private long lastSearchNanos;

  LeaderFinder(Network network, Environment environment, List<Address> seeds, int catalog) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("the address of at least one catalog member is needed");
    }
    this.catalog = catalog;
    this.network = network;
    this.environment = environment;
    this.seeds = List.copyOf(seeds);
    this.lastSearchNanos = environment.nanos() - BETWEEN_SEARCHES.toNanos();
  }

  @Nullable Contact leader() {
    askAllUnlessAskedWithin(REFRESH_EVERY);
    synchronized (this) {
      return leader;
    }
  }

  /** The catalog's id; unknown only if it was not given and no leader has been found. */
  synchronized int catalog() {
    return catalog;
  }

  /** What to tell the user, if another catalog has answered since ours last did. */
  synchronized Optional<String> wrongCatalog() {
    return Optional.ofNullable(wrongCatalog);
  }

  synchronized boolean knowsOtherThan(Contact contact) {
    return leader != null && !leader.equals(contact);
  }

  synchronized void doubt(Address member) {
    if (leader != null && leader.member().equals(member)) {
      leader = null;
    }
  }

  /** Asks who leads, unless that was just done. */
  void search() {
    askAllUnlessAskedWithin(BETWEEN_SEARCHES);
  }

  /** Searches, and waits until some leader is believed in or {@code timeout} has passed. */
  void awaitLeader(Duration timeout) throws InterruptedException {
    var news = new Signal(environment);
    synchronized (this) {
      if (leader != null) {
        return;
      }
      waiting.add(news);
    }
    try {
      search();
      news.await(timeout);
    } finally {
      synchronized (this) {
        waiting.remove(news);
      }
    }
  }

  synchronized Set<Address> members() {
    var all = new LinkedHashSet<>(seeds);
    all.addAll(learned);
    return all;
  }

  private void askAllUnlessAskedWithin(Duration interval) {
    List<Address> toAsk;
    synchronized (this) {
      if (environment.since(lastSearchNanos).compareTo(interval) < 0) {
        return;
      }
      lastSearchNanos = environment.nanos();
      toAsk = members().stream().filter(member -> !beingAsked.contains(member)).toList();
      beingAsked.addAll(toAsk);
    }
    for (Address member : toAsk) {
      network
          .call(
              member,
              CatalogAdminGrpc.getLocateMethod(),
              LocateRequest.getDefaultInstance(),
              PATIENCE)
          .whenComplete((reply, failure) -> heard(member, reply));
    }
  }

  private synchronized void heard(Address member, @Nullable LocateReply reply) {
    beingAsked.remove(member);
    if (reply == null) {
      unreachable.add(member);
      return;
    }
    unreachable.remove(member);
    boolean serves = reply.getLeading() || isNeededAsRelay(reply);
    if (serves && !acceptsCatalog(member, reply.getCatalog())) {
      doubt(member);
      return;
    }
    // A deposed leader may not know it yet, and is believed only for want of a better.
    if (reply.getTerm() < term && leader != null) {
      return;
    }
    if (serves || (leader == null && reply.getTerm() >= term)) {
      learned = reply.getMembersList().stream().map(Address::parse).toList();
    }
    if (serves) {
      term = reply.getTerm();
      leader = new Contact(member, !reply.getLeading());
      waiting.forEach(Signal::raise);
    }
  }

  private synchronized boolean isNeededAsRelay(LocateReply follower) {
    return (leader == null || unreachable.contains(leader.member()))
        && follower.getCatalog() != CatalogClient.ANY_CATALOG
        && !follower.getLeader().isEmpty()
        && unreachable.contains(Address.parse(follower.getLeader()));
  }

  private synchronized boolean acceptsCatalog(Address member, int theirs) {
    if (catalog == CatalogClient.ANY_CATALOG || catalog == theirs) {
      catalog = theirs;
      wrongCatalog = null;
      return true;
    }
    if (wrongCatalog == null) {
      wrongCatalog =
          ("%s leads catalog %d, but this process belongs to catalog %d and will not use it. Correct"
                  + " the catalog's addresses, or if it has lost all of its disks, restore them")
              .formatted(member, theirs, catalog);
      log.error("{}", wrongCatalog);
    }
    return false;
  }
}
