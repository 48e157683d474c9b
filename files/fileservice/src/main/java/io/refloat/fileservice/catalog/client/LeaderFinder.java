package io.refloat.fileservice.catalog.client;

import io.grpc.Status;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.environment.SilentNodes;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.VersionMismatchException;
import io.refloat.protocol.WrongClusterException;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.LocateReply;
import io.refloat.protocol.files.LocateRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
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
  private static final Duration PATIENCE = LocateThrottle.HOLD.plusSeconds(1);

  /** So that a client has heard of a new member before it needs it. */
  private static final Duration REFRESH_EVERY = Duration.ofSeconds(5);

  /**
   * Well within the half hour after which an unused connection is closed. Followers would otherwise
   * get every node's handshake in the middle of their election.
   */
  private static final Duration KEEP_CONNECTED_EVERY = Duration.ofMinutes(5);

  private final Network network;
  private final Environment environment;
  private final List<Address> seeds;
  private final Map<Address, LocateThrottle> inquiries = new HashMap<>();
  private final Set<Signal> watchers = new LinkedHashSet<>();
  private List<Address> learned = List.of();
  private int catalog;
  private @Nullable String wrongCatalog;
  private final Map<Address, String> cannotJoin = new LinkedHashMap<>();
  private long term;
  private @Nullable LeaderRoute leader;
  private long lastSearchNanos;
  private long keptConnectedNanos;
  private final Map<Address, String> racks = new HashMap<>();

  /** The leader, for as long as a hint says that it may be silent. */
  private @Nullable Address hinted;

  LeaderFinder(Network network, Environment environment, List<Address> seeds, int catalog) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("the address of at least one catalog member is needed");
    }
    this.catalog = catalog;
    this.network = network;
    this.environment = environment;
    this.seeds = List.copyOf(seeds);
    this.lastSearchNanos = environment.nanos();
    this.keptConnectedNanos = lastSearchNanos;
  }

  @Nullable LeaderRoute leader() {
    ask(beginRefresh());
    synchronized (this) {
      return leader;
    }
  }

  /** The catalog's id; unknown only if it was not given and no leader has been found. */
  synchronized int catalog() {
    return catalog;
  }

  /** What to tell the user, if another catalog answers in place of ours or a member cannot join. */
  synchronized Optional<String> obstacle() {
    return Optional.ofNullable(wrongCatalog).or(() -> cannotJoin.values().stream().findFirst());
  }

  synchronized boolean knowsOtherThan(LeaderRoute contact) {
    return leader != null && !leader.equals(contact);
  }

  synchronized void doubt(Address member) {
    if (leader != null && leader.member().equals(member)) {
      leader = null;
    }
  }

  /** Raises {@code news} whenever another leader is believed in, until {@link #stopTelling}. */
  synchronized void tell(Signal news) {
    watchers.add(news);
  }

  synchronized void stopTelling(Signal news) {
    watchers.remove(news);
  }

  /** Asks who leads, of every member that may be asked again. Never blocks. */
  void search() {
    ask(beginInquiries(members()));
  }

  void hint(SilentNodes silent) {
    if (suspect(silent)) {
      environment.start("find the catalog's leader", this::search);
    }
  }

  private synchronized boolean suspect(SilentNodes silent) {
    Address member = leader == null ? hinted : leader.member();
    boolean named =
        member != null
            && (silent.suspectedRacks().contains(racks.getOrDefault(member, ""))
                || (silent.suspectedRacks().isEmpty()
                    && silent.suspected().stream()
                        .anyMatch(it -> Address.parse(it).host().equals(member.host()))));
    hinted = named ? member : null;
    if (named) {
      inquiries.values().forEach(LocateThrottle::endSearch);
    }
    return named;
  }

  private synchronized LocateRequest request(Duration hold) {
    return LocateRequest.newBuilder()
        .setWaitMillis((int) hold.toMillis())
        .setSilentLeader(Objects.toString(hinted, ""))
        .build();
  }

  private void ask(Map<Address, Duration> holds) {
    holds.forEach(
        (member, hold) ->
            network
                .call(member, CatalogAdminGrpc.getLocateMethod(), request(hold), PATIENCE)
                .whenComplete((reply, failure) -> heard(member, reply, failure)));
  }

  synchronized void learnOf(Address member) {
    learned = Stream.concat(learned.stream(), Stream.of(member)).distinct().toList();
  }

  synchronized Set<Address> members() {
    var all = new LinkedHashSet<>(seeds);
    all.addAll(learned);
    return all;
  }

  /** Empty until that member has answered. */
  synchronized String rackOf(Address member) {
    return racks.getOrDefault(member, "");
  }

  /** The leader knows every member, so the others are asked only to keep their connections. */
  private synchronized Map<Address, Duration> beginRefresh() {
    if (leader == null || environment.since(lastSearchNanos).compareTo(REFRESH_EVERY) < 0) {
      return Map.of();
    }
    if (environment.since(keptConnectedNanos).compareTo(KEEP_CONNECTED_EVERY) < 0) {
      return beginInquiries(Set.of(leader.member()));
    }
    keptConnectedNanos = environment.nanos();
    return beginInquiries(members());
  }

  /** The members to ask now, and how long each may hold the call. */
  private synchronized Map<Address, Duration> beginInquiries(Set<Address> members) {
    lastSearchNanos = environment.nanos();
    var holds = new LinkedHashMap<Address, Duration>();
    for (Address member : members) {
      LocateThrottle inquiry = inquiryAt(member);
      if (inquiry.isDue(leader != null && leader.member().equals(member))) {
        holds.put(member, inquiry.begin());
      }
    }
    return holds;
  }

  private synchronized LocateThrottle inquiryAt(Address member) {
    return inquiries.computeIfAbsent(member, _ -> new LocateThrottle(environment));
  }

  private synchronized void heard(
      Address member, @Nullable LocateReply reply, @Nullable Throwable failure) {
    WrongClusterException.messageIn(failure).ifPresent(why -> wrongCatalog = why);
    inquiryAt(member).end(reply != null);
    cannotJoin.remove(member);
    if (reply == null) {
      VersionMismatchException.messageIn(failure).ifPresent(why -> cannotJoin.put(member, why));
      Status status = Status.fromThrowable(failure);
      if (status.getCode() == Status.Code.FAILED_PRECONDITION) {
        cannotJoin.put(member, String.valueOf(status.getDescription()));
      }
      return;
    }
    racks.put(member, reply.getRack());
    var active = new ClusterVersion(reply.getFormat());
    // A leader that tells no format is older than any whose data we can read.
    if ((reply.getFormat() != 0 || reply.getLeading())
        && !network.version().supported().contains(active)) {
      // Servers and coordinators have no folder that would stop them from writing ours into it.
      cannotJoin.put(member, network.version().supported().mismatch("this process", active));
      doubt(member);
      return;
    }
    boolean serves = reply.getLeading() || isNeededAsRelay(reply);
    if (serves && !acceptsCatalog(member, reply.getCatalog())) {
      doubt(member);
      return;
    }
    if (catalog != CatalogClient.ANY_CATALOG && catalog == reply.getCatalog()) {
      network.version().learn(active);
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
      believeIn(new LeaderRoute(member, !reply.getLeading()));
    }
  }

  private synchronized void believeIn(LeaderRoute contact) {
    if (!contact.equals(leader)) {
      leader = contact;
      inquiries.values().forEach(LocateThrottle::endSearch);
      watchers.forEach(Signal::raise);
    }
  }

  private synchronized boolean isNeededAsRelay(LocateReply follower) {
    return (leader == null || inquiryAt(leader.member()).isUnanswered())
        && follower.getCatalog() != CatalogClient.ANY_CATALOG
        && !follower.getLeader().isEmpty()
        && inquiryAt(Address.parse(follower.getLeader())).isUnanswered();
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
