package io.refloat.drill.sideload;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.Table;
import io.refloat.drill.Violations;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.Promise;
import io.refloat.drill.load.Setbacks;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The clients and threads of one kind of request. Set up and closed from one thread. */
public final class SideLoad implements AutoCloseable {
  static final String FAMILY = "f";

  private static final Duration AFTER_A_FAILURE = Duration.ofMillis(200);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration LONGEST_CALM_ROUND = Duration.ofMinutes(3);

  private final String name;
  private final List<Address> coordinators;
  private final Violations violations;
  private final Setbacks setbacks;
  private final SplittableRandom random;
  private final List<RefloatClient> clients = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicLong tables = new AtomicLong();
  private final AtomicLong checked = new AtomicLong();
  private volatile boolean faultsHaveBegun;
  private volatile boolean finishing;
  private volatile boolean closing;

  /** Some requests, and the check of their answers. A failure that faults can explain ends it. */
  interface Round {
    void run(RandomGenerator random) throws IOException, InterruptedException;
  }

  /** No other load on the cluster may have had this {@code name}, since its tables are given it. */
  public SideLoad(
      String name,
      List<Address> coordinators,
      Violations violations,
      Setbacks setbacks,
      long seed) {
    this.setbacks = setbacks;
    this.name = name;
    this.coordinators = coordinators;
    this.violations = violations;
    random = new SplittableRandom(seed);
  }

  /** How many answers it has checked. With none, nothing has been shown. */
  public long checked() {
    return checked.get();
  }

  void noteChecked() {
    checked.incrementAndGet();
  }

  List<Address> coordinators() {
    return coordinators;
  }

  RefloatClient connect() {
    return connect(new GrpcNetwork());
  }

  RefloatClient connect(Network network) {
    clients.add(
        RefloatClient.connect(coordinators, DrillClients.OPTIONS, network, Environment.system()));
    return clients.getLast();
  }

  String newTableName() {
    return name + "-" + tables.incrementAndGet();
  }

  TrialSetting newTrial(RefloatClient client, RandomGenerator own) {
    return new TrialSetting(
        Environment.system(), client, newTableName(), own, setbacks, () -> faultsHaveBegun);
  }

  /** Waits until something has been checked with no fault. From then on, faults are expected. */
  public void awaitFirstCheck() throws InterruptedException {
    await("no round ended before the faults", () -> checked() > 0);
    faultsHaveBegun = true;
  }

  /** Lets the rounds that are under way end, so that those which met faults are judged. */
  public void finishRounds() throws InterruptedException {
    finishing = true;
    await(
        "a round did not end after the faults", () -> threads.stream().noneMatch(Thread::isAlive));
  }

  private void await(String otherwise, BooleanSupplier wanted) throws InterruptedException {
    Environment environment = Environment.system();
    for (long start = environment.nanos(); !wanted.getAsBoolean() && violations.isEmpty(); ) {
      if (environment.since(start).compareTo(LONGEST_CALM_ROUND) > 0) {
        broke(Promise.WHOLE_OPERATIONS, otherwise);
      }
      environment.sleep(LOOK_EVERY);
    }
  }

  Table createTable(RefloatClient client, int shards) {
    String table = newTableName();
    client.admin().run(creation(table, shards));
    return client.table(table);
  }

  static OperationRequest creation(String table, int shards) {
    return OperationRequest.createTable(
        table, List.of(Family.named(FAMILY)), OperationRequest.evenHexSplits(shards));
  }

  /** Has each of some new threads run one round after another, until this is closed. */
  void repeat(int threadCount, Duration pause, Round round) {
    for (int i = 0; i < threadCount; i++) {
      RandomGenerator own = random.split();
      threads.add(Thread.ofVirtual().name(name).start(() -> repeat(pause, round, own)));
    }
  }

  private void repeat(Duration pause, Round round, RandomGenerator own) {
    try {
      while (!closing && !finishing && violations.isEmpty()) {
        Thread.sleep(attempt(round, own) ? pause : pause.plus(AFTER_A_FAILURE));
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!closing) {
        violations.add(name, e);
      }
    }
  }

  private boolean attempt(Round round, RandomGenerator own)
      throws IOException, InterruptedException {
    try {
      round.run(own);
      return true;
    } catch (RefloatException e) {
      if (!isPassing(e) && !closing) {
        broke(Promise.VALID_REQUEST, "a valid request failed as %s: %s".formatted(e.code(), e));
      }
      return false;
    }
  }

  boolean isPassing(RefloatException failure) {
    return setbacks.isPassing(failure);
  }

  boolean isClosing() {
    return closing;
  }

  void broke(Promise promise, String how) {
    violations.add("%s: %s: %s".formatted(promise, name, how));
  }

  /** Abandons the requests that are under way, as an application that quits would. */
  @Override
  public void close() {
    closing = true;
    threads.forEach(Thread::interrupt);
    clients.forEach(RefloatClient::close);
  }
}
