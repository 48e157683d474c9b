package io.refloat.drill.chaos;

import io.refloat.drill.chaos.Fault.Loss;
import io.refloat.environment.RackNames;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Draws faults. Harms come off a shuffled deck, so that even a short run meets every kind. */
final class Dice {
  private static final Duration SHORTEST_FAULT = Duration.ofMillis(300);
  private static final Duration LONGEST_FAULT = Duration.ofSeconds(25);
  private static final Duration UNTIL_REPLACED = Duration.ofSeconds(3);
  private static final Duration SLIGHTEST_DELAY = Duration.ofMillis(5);
  private static final Duration SLIGHTEST_JUMP = Duration.ofSeconds(1);
  private static final Duration GREATEST_JUMP = Duration.ofDays(400);

  private final Layout layout;
  private final Lookout lookout;
  private final List<Harm> harms;
  private final RandomGenerator random;
  private final List<Harm> deck = new ArrayList<>();

  Dice(Layout layout, Lookout lookout, Collection<Harm> harms, RandomGenerator random) {
    this.layout = layout;
    this.lookout = lookout;
    this.harms = List.copyOf(harms);
    this.random = random;
  }

  /** A file node and the catalog member of its rack: one copy of a file, and one of the catalog. */
  List<Node> weakDisks() {
    Node fileNode = anyOf(layout.withRole(Role.FILE_NODE));
    var disks = new ArrayList<>(List.of(fileNode));
    layout.withRole(Role.CATALOG).stream()
        .filter(member -> member.rack().equals(fileNode.rack()))
        .limit(1)
        .forEach(disks::add);
    return disks;
  }

  Fault fault(List<Node> weakDisks) {
    Harm harm = nextHarm();
    List<Node> victims = victims(anyOf(harm.targets()), weakDisks);
    Duration amount =
        switch (harm) {
          case SLOW_DISK -> between(SLIGHTEST_DELAY, LONGEST_FAULT);
          case CLOCK_JUMP ->
              between(SLIGHTEST_JUMP, GREATEST_JUMP).multipliedBy(random.nextBoolean() ? 1 : -1);
          default -> Duration.ZERO;
        };
    Duration length = between(SHORTEST_FAULT, LONGEST_FAULT);
    return new Fault(harm, victims, length, losses(harm, victims), amount);
  }

  Fault briefDeathOfAServer() {
    List<Node> victim = victims(Target.SERVER, List.of());
    return new Fault(Harm.KILL, victim, SHORTEST_FAULT, List.of(), Duration.ZERO);
  }

  /** A brief death, or one time in three a pause from which it wakes to find itself replaced. */
  Fault lossOf(Node server) {
    return oneIn(3)
        ? new Fault(Harm.PAUSE, List.of(server), UNTIL_REPLACED, List.of(), Duration.ZERO)
        : new Fault(Harm.KILL, List.of(server), SHORTEST_FAULT, List.of(), Duration.ZERO);
  }

  /** Each order of magnitude is as likely as another. */
  Duration between(Duration least, Duration most) {
    double exponent =
        random.nextDouble(Math.log((double) least.toMillis()), Math.log((double) most.toMillis()));
    return Duration.ofMillis(Math.round(Math.exp(exponent)));
  }

  boolean oneIn(int cases) {
    return random.nextInt(cases) == 0;
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Kills and pauses begin the recoveries at which the others aim, so the deck has more. */
  private Harm nextHarm() {
    if (deck.isEmpty()) {
      deck.addAll(harms);
      deck.addAll(List.of(Harm.KILL, Harm.KILL, Harm.PAUSE, Harm.PAUSE));
      Collections.shuffle(deck, random);
    }
    return deck.removeLast();
  }

  private List<Node> victims(Target target, List<Node> weakDisks) {
    return switch (target) {
      case SERVER -> List.of(anyOf(layout.withRole(Role.SERVER)));
      case EVERY_SERVER -> layout.withRole(Role.SERVER);
      case FILE_NODE -> List.of(anyOf(layout.withRole(Role.FILE_NODE)));
      case EVERY_FILE_NODE -> layout.withRole(Role.FILE_NODE);
      case CATALOG_MEMBER -> oneOf(Role.CATALOG, lookout.catalogLeader(), 0.5);
      case CATALOG_MAJORITY -> some(layout.withRole(Role.CATALOG), layout.catalog().size() / 2 + 1);
      case COORDINATOR -> oneOf(Role.COORDINATOR, lookout.activeCoordinator(), 0.75);
      case EVERY_COORDINATOR -> layout.withRole(Role.COORDINATOR);
      case RACK -> hasZones() && random.nextBoolean() ? zone() : racks(1);
      case TWO_RACKS -> hasZones() ? zone() : racks(2);
      case EVERYTHING -> layout.nodes();
      case WEAK_DISKS -> random.nextBoolean() ? weakDisks : some(weakDisks, 1);
    };
  }

  private List<Loss> losses(Harm harm, List<Node> victims) {
    List<Node> others = layout.nodes().stream().filter(node -> !victims.contains(node)).toList();
    return switch (harm) {
      case PARTITION -> bothWays(victims, others, 100);
      case ONE_WAY_PARTITION -> List.of(anyOf(bothWays(victims, others, 100)));
      case PARTIAL_PARTITION -> bothWays(victims, ofOneRole(others), 100);
      case REJECTED_CALLS -> List.of(anyOf(bothWays(victims, ofOneRole(others), 100)));
      case LOSSY_LINKS -> bothWays(victims, others, anyOf(List.of(2, 10, 25, 50)));
      // A machine without power does not even reset its connections.
      case POWER_LOSS -> List.of(new Loss(victims, others, 100));
      default -> List.of();
    };
  }

  private List<Node> ofOneRole(List<Node> nodes) {
    Role role = anyOf(Role.ESSENTIAL);
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  private static List<Loss> bothWays(List<Node> one, List<Node> other, int percent) {
    return List.of(new Loss(one, other, percent), new Loss(other, one, percent));
  }

  private List<Node> oneOf(Role role, Optional<Node> favourite, double odds) {
    Node any = anyOf(layout.withRole(role));
    return List.of(random.nextDouble() < odds ? favourite.orElse(any) : any);
  }

  private boolean hasZones() {
    return !RackNames.zoneOf(layout.racks().getFirst()).isEmpty();
  }

  private List<Node> zone() {
    String zone = RackNames.zoneOf(anyOf(layout.racks()));
    return layout.nodes().stream().filter(it -> RackNames.zoneOf(it.rack()).equals(zone)).toList();
  }

  private List<Node> racks(int count) {
    return some(layout.racks(), count).stream()
        .flatMap(rack -> layout.inRack(rack).stream())
        .toList();
  }

  private <T> List<T> some(List<T> all, int count) {
    var shuffled = new ArrayList<>(all);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, count));
  }
}
