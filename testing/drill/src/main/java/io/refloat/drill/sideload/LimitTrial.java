package io.refloat.drill.sideload;

import com.google.protobuf.ByteString;
import io.refloat.client.LimitChange;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.history.Promise;
import io.refloat.environment.Environment;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Proxies;
import io.refloat.protocol.tenants.GetRulesReply;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A tenant counts rows while its rate is limited, it is paused and its table is full, and the table
 * is split and merged. A rule that every server has shown must hold from then on, whatever fails or
 * starts, and a refused change must have no effect.
 */
public final class LimitTrial {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration SPREADS_WITHIN = Duration.ofSeconds(5);
  private static final int FLOOD_SECONDS = 2;

  /** The cluster's and each server's, with the time that they take to agree. */
  private static final int BURST_SECONDS = 6;

  private static final int SHARDS = 3;
  private static final int TRIES = 5;
  private static final ByteString PADDING = ByteString.copyFromUtf8("padding");
  private static final ByteString VALUE = ByteString.copyFrom(new byte[1_000]);

  private final TrialSetting setting;
  private final Environment environment;
  private final PatientOperator operator;

  /** Of its table, and of its caller. */
  private final String name;

  private final Table table;

  private static final class BrokenLimitException extends RuntimeException {
    BrokenLimitException(String how) {
      super(how);
    }
  }

  public LimitTrial(TrialSetting setting) {
    this.setting = setting;
    environment = setting.environment();
    operator = new PatientOperator(setting);
    name = setting.table();
    // Limits bind an admin too, and another trial's grants do not.
    var caller = Proxies.naming(new CertificateHolder(name, AccessRole.ADMIN));
    table = setting.client().onBehalfOf(caller).table(name);
  }

  /** Keeps one running. */
  public static void start(SideLoad load) {
    RefloatClient client = load.connect();
    load.repeat(
        1,
        PAUSE,
        random -> {
          new LimitTrial(load.newTrial(client, random))
              .run()
              .ifPresent(how -> load.broke(Promise.LIMITS, how));
          load.noteChecked();
        });
  }

  /** Returns the first thing that was wrong, if anything was. */
  public Optional<String> run() throws InterruptedException {
    operator.insistOn(SideLoad.creation(name, SHARDS));
    long limit = setting.random().nextLong(5_000, 10_000);
    var rows = new CountedRows(environment, table);
    try {
      change(LimitChange.of(name).writeBytesPerSecond(limit).examinedCellsPerSecond(1_000));
      rows.start();
      try {
        flood(limit);
        pause();
        fill();
      } finally {
        rows.stop();
      }
    } catch (BrokenLimitException e) {
      return Optional.of(name + ": " + e.getMessage());
    }
    long[] found = operator.retrying(() -> CountedRows.read(table));
    operator.insistOn(LimitChange.removeAll(name));
    operator.insistOn(OperationRequest.dropTable(name).purging());
    return CountedRows.mismatch(found, rows.acknowledged(), rows.tried())
        .map(how -> name + " " + how);
  }

  /** Servers that are cut off from the coordinator cannot know how much the others let in. */
  private void flood(long limit) throws InterruptedException {
    operator.splitOrMerge();
    long began = environment.nanos();
    long bytes = 0;
    while (environment.since(began).toSeconds() < FLOOD_SECONDS || bytes == 0) {
      operator.retrying(() -> table.write(padding()));
      bytes += VALUE.size();
    }
    double seconds = (double) environment.since(began).toMillis() / 1_000;
    if ((double) bytes > (1.2 * seconds + BURST_SECONDS) * (double) limit) {
      requireAFault(
          "it wrote %d bytes in %.1f s, at a limit of %d".formatted(bytes, seconds, limit));
    }
  }

  private void pause() throws InterruptedException {
    change(LimitChange.of(name).writesPaused(true).readsPaused(true).lowPriority(true));
    operator.splitOrMerge();
    for (int i = 0; i < TRIES; i++) {
      expectRefusal(Code.PAUSED, () -> table.write(padding()));
      expectRefusal(Code.PAUSED, () -> table.get(anyKey()));
    }
    change(LimitChange.of(name).writesPaused(false).readsPaused(false));
    operator.retrying(() -> table.write(padding()));
  }

  private void fill() throws InterruptedException {
    operator.insistOn(OperationRequest.flushTable(name));
    operator.insistOn(LimitChange.space(name, 1));
    awaitRules(
        reply ->
            reply.getRules().getSpacesList().stream()
                .anyMatch(it -> it.getTable().equals(name) && it.getFullTablesCount() > 0));
    for (int i = 0; i < TRIES; i++) {
      expectRefusal(Code.STORAGE_FULL, () -> table.write(padding()));
    }
    operator.retrying(() -> table.write(RowChange.of("0").deleteRow()));
    operator.insistOn(LimitChange.space(name, LimitChange.NONE));
    awaitRules(_ -> true);
    operator.retrying(() -> table.write(padding()));
  }

  private void change(LimitChange change) throws InterruptedException {
    operator.insistOn(change.request());
    awaitRules(_ -> true);
  }

  private void awaitRules(Predicate<GetRulesReply> wanted) throws InterruptedException {
    long began = environment.nanos();
    while (true) {
      GetRulesReply reply = operator.retrying(() -> setting.client().admin().rules());
      if (reply.getServersBehindCount() == 0 && wanted.test(reply)) {
        return;
      }
      if (environment.since(began).compareTo(SPREADS_WITHIN) > 0) {
        requireAFault("a rule did not hold within " + SPREADS_WITHIN.toSeconds() + " s: " + reply);
      }
      environment.sleep(PAUSE);
    }
  }

  private void expectRefusal(Code expected, Runnable request) throws InterruptedException {
    try {
      request.run();
    } catch (RefloatException e) {
      if (e.code() != expected && !setting.setbacks().isPassing(e)) {
        throw e;
      }
      environment.sleep(PAUSE);
      return;
    }
    throw new BrokenLimitException("a request was served that should have failed as " + expected);
  }

  private void requireAFault(String toExcuse) {
    if (!setting.faultsHaveBegun().getAsBoolean()) {
      throw new BrokenLimitException("with no fault, " + toExcuse);
    }
  }

  private RowChange padding() {
    return RowChange.of(anyKey()).put(SideLoad.FAMILY, PADDING, VALUE);
  }

  private String anyKey() {
    return CountedRows.KEYS.get(setting.random().nextInt(CountedRows.KEYS.size()));
  }
}
