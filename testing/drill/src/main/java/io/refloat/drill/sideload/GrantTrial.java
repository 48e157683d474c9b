package io.refloat.drill.sideload;

import io.refloat.client.Admin;
import io.refloat.client.GrantChange;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.client.WriteResult;
import io.refloat.drill.history.Promise;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Proxies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/**
 * Gives one caller a grant on a table, changes it and withdraws it, while that caller keeps its
 * connections. Once every server has shown a change, the caller must be served exactly what the
 * grant allows, whatever fails afterwards. A write that it was told had no effect must have none.
 */
public final class GrantTrial {
  public static final CertificateHolder TENANT =
      new CertificateHolder("tenant", AccessRole.READ_WRITE);

  private static final Level NONE = Level.LEVEL_UNSPECIFIED;
  private static final List<Level> LEVELS = List.of(NONE, Level.READ, Level.WRITE, Level.OWN);
  private static final int CHANGES = 3;
  private static final int ROUNDS_PER_CHANGE = 2;
  private static final int SHARDS = 3;
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final TrialSetting setting;
  private final Admin admin;
  private final RefloatClient tenant;
  private final Table table;
  private final List<String> wrong = new ArrayList<>();

  /** Whether each row must be there. One whose write has an unknown outcome is left out. */
  private final Map<String, Boolean> written = new LinkedHashMap<>();

  private Level granted = NONE;
  private int tokens;

  /**
   * @param admin must have a certificate
   * @param tenant calls as {@link #TENANT}
   */
  public GrantTrial(TrialSetting setting, Admin admin, RefloatClient tenant) {
    this.setting = setting;
    this.admin = admin;
    this.tenant = tenant;
    table = tenant.table(setting.table());
  }

  /** For a process that has a node's certificate, and so may speak for the tenant. */
  public static void start(SideLoad load) {
    RefloatClient client = load.connect();
    RefloatClient tenant = client.onBehalfOf(Proxies.naming(TENANT));
    load.repeat(
        1,
        PAUSE,
        random -> {
          new GrantTrial(load.newTrial(client, random), client.admin(), tenant)
              .run()
              .ifPresent(how -> load.broke(Promise.GRANTS, how));
          load.noteChecked();
        });
  }

  /** Returns the first thing that was wrong. */
  public Optional<String> run() throws InterruptedException {
    complete(SideLoad.creation(setting.table(), SHARDS));
    complete(GrantChange.enforce(true));
    for (int i = 1; i <= CHANGES; i++) {
      List<Level> others = LEVELS.stream().filter(it -> it != granted).toList();
      change(others.get(setting.random().nextInt(others.size())));
    }
    if (granted != NONE) {
      change(NONE);
    }
    for (Map.Entry<String, Boolean> row : written.entrySet()) {
      if (insist(() -> setting.client().table(setting.table()).get(row.getKey())).isPresent()
          != row.getValue()) {
        wrong.add(
            "row "
                + row.getKey()
                + (row.getValue()
                    ? " was acknowledged, and is gone"
                    : " was refused, and is there"));
      }
    }
    complete(OperationRequest.dropTable(setting.table()).purging());
    return wrong.stream().findFirst().map(it -> "in " + setting.table() + ", " + it);
  }

  private void change(Level next) throws InterruptedException {
    String row = newRow();
    CompletableFuture<WriteResult> overtaken = table.writeAsync(put(row));
    complete(
        next == NONE
            ? GrantChange.revoke(TENANT.name(), setting.table())
            : GrantChange.grant(TENANT.name(), next, setting.table()));
    while (insist(admin::rules).getServersBehindCount() > 0) {
      setting.environment().sleep(PAUSE);
    }
    granted = next;
    try {
      var _ = overtaken.get();
      written.put(row, true);
    } catch (ExecutionException e) {
      noteFailed(row, (RefloatException) Objects.requireNonNull(e.getCause()));
    }
    for (int round = 0; round < ROUNDS_PER_CHANGE; round++) {
      tryEach();
      setting.environment().sleep(PAUSE);
    }
  }

  private void tryEach() {
    String row = newRow();
    judge(Level.WRITE, "a write", () -> write(row));
    judge(Level.READ, "a get", () -> table.get(row));
    judge(Level.READ, "a scan", () -> table.scan(Scan.all()).stream().count());
    judge(Level.READ, "a list of shards", () -> tenant.admin().shards(setting.table()));
    judge(
        Level.OWN,
        "a flush",
        () -> tenant.admin().submit(OperationRequest.flushTable(setting.table())));
  }

  private WriteResult write(String row) {
    try {
      WriteResult result = table.write(put(row));
      written.put(row, true);
      return result;
    } catch (RefloatException e) {
      noteFailed(row, e);
      throw e;
    }
  }

  private void noteFailed(String row, RefloatException failure) {
    if (failure.effect() == RefloatException.Effect.NONE) {
      written.put(row, false);
    }
  }

  private void judge(Level needed, String what, Supplier<?> request) {
    boolean isAllowed = granted.getNumber() >= needed.getNumber();
    String grant = granted == NONE ? "no grant" : "a grant to " + granted;
    try {
      var _ = request.get();
      if (!isAllowed) {
        wrong.add(what + " was served with " + grant);
      }
    } catch (RefloatException e) {
      if (e.code() == RefloatException.Code.PERMISSION_DENIED
          ? isAllowed
          : !setting.setbacks().isPassing(e)) {
        wrong.add(what + " failed with " + grant + ": " + e.getMessage());
      }
    }
  }

  private String newRow() {
    return "%08x".formatted(setting.random().nextInt());
  }

  private static RowChange put(String row) {
    return RowChange.of(row).put(SideLoad.FAMILY, "q", "v");
  }

  /** Only faults excuse a rollback, after which it is submitted anew. */
  private void complete(OperationRequest request) throws InterruptedException {
    while (true) {
      OperationRequest once = request.withToken(setting.table() + "-" + ++tokens);
      try {
        var _ = insist(() -> admin.run(once));
        return;
      } catch (RefloatException e) {
        if (e.code() != RefloatException.Code.ROLLED_BACK
            || !setting.faultsHaveBegun().getAsBoolean()) {
          throw e;
        }
      }
    }
  }

  private <T> T insist(Supplier<T> request) throws InterruptedException {
    while (true) {
      try {
        return request.get();
      } catch (RefloatException e) {
        if (!setting.setbacks().isPassing(e)) {
          throw e;
        }
        setting.environment().sleep(PAUSE);
      }
    }
  }
}
