package io.refloat.server;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.access.AccessRules;
import io.refloat.protocol.access.Grant;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Origin;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Proxies;
import io.refloat.protocol.table.KeyRange;
import io.refloat.protocol.tenants.CallerLimit;
import io.refloat.protocol.tenants.SpaceLimit;
import io.refloat.protocol.tenants.TenantRules;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The writes of many callers and tables arrive in one beat, and each meets its own rules. */
class MergedTenantsTest {
  private static final String DONE = "done";
  private static final String DENIED = "denied";
  private static final CertificateHolder A = writer("a");
  private static final CertificateHolder B = writer("b");
  private static final CertificateHolder GATEWAY = new CertificateHolder("g", AccessRole.NODE);

  @Test
  void aGrantIsOfOneCallerAndOneTable() {
    run(
        rules -> rules.setAccess(enforcing(grant("a", "t"), grant("b", "u"))),
        it -> {
          for (int round = 0; round < 3; round++) {
            it.expect(DONE, A, it.t);
            it.expect(DENIED, A, it.u);
            it.expect(DENIED, B, it.t);
            it.expect(DONE, B, it.u);
            it.expect(List.of(DENIED, DONE), B, Origin.newBuilder(), it.t, it.u);
          }
        });
  }

  /** Calls are merged by their caller's name, which says nothing of its role. */
  @Test
  void namesakesKeepTheirOwnRoles() {
    var reader = new CertificateHolder("a", AccessRole.READ_ONLY);
    var admin = new CertificateHolder("a", AccessRole.ADMIN);
    run(
        rules -> rules.setAccess(enforcing(grant("a", "t"))),
        it -> {
          for (int round = 0; round < 3; round++) {
            it.expect(DONE, admin, it.u);
            it.expect(DENIED, A, it.u);
            it.expect(List.of(DENIED), GATEWAY, onBehalfOf(reader), it.t);
            it.expect(List.of(DONE), GATEWAY, onBehalfOf(A), it.t);
            it.expect(DONE, A, it.t);
          }
        });
  }

  @Test
  void aPauseHoldsItsCallerUnderAnyNameThatItGivesAndNobodyElse() {
    run(
        rules -> rules.addCallers(CallerLimit.newBuilder().setCaller("a").setWritesPaused(true)),
        it -> {
          for (int round = 0; round < 3; round++) {
            it.expect(DONE, B, it.t);
            it.expect("PAUSE", A, it.t);
            it.expect(List.of("PAUSE"), A, onBehalfOf(B).setCaller("b"), it.t);
            it.expect(List.of("PAUSE"), GATEWAY, onBehalfOf(A), it.t);
            it.expect(List.of(DONE), GATEWAY, onBehalfOf(B), it.t);
          }
        });
  }

  @Test
  void aFullTableRefusesOnlyItsOwnChanges() {
    run(
        rules -> rules.addSpaces(SpaceLimit.newBuilder().setTable("u").addFullTables(2)),
        it -> {
          for (int round = 0; round < 3; round++) {
            it.expect(DONE, A, it.t);
            it.expect("SPACE", A, it.u);
            it.expect(List.of(DONE, "SPACE"), A, Origin.newBuilder(), it.t, it.u);
          }
        });
  }

  /** A second's worth is let in, and the change that overdraws it is the first of its call. */
  @Test
  void aRateThatRunsOutAmidACallRefusesJustTheChangesAfterThat() {
    run(
        rules ->
            rules.addCallers(CallerLimit.newBuilder().setCaller("a").setWriteBytesPerSecond(4_500)),
        it -> {
          for (int call = 0; call < 6; call++) {
            var outcomes = List.of(call <= 2 ? DONE : "RATE", call < 2 ? DONE : "RATE");
            it.expect(outcomes, A, Origin.newBuilder(), it.t, it.t);
            it.expect(DONE, B, it.t);
          }
        });
  }

  private static void run(Consumer<TenantRules.Builder> rules, Consumer<Beat> script) {
    Testbed.run(
        3,
        bed -> {
          var builder = TenantRules.newBuilder();
          builder.getStampBuilder().setVersion(1);
          rules.accept(builder);
          bed.coordinator.rules = builder.build();
          var beat = new Beat(bed);
          script.accept(beat);
          beat.check();
        });
  }

  /** One server with the tables t and u, and the calls that wait for its next beat. */
  private static final class Beat {
    private static final String VALUE = "v".repeat(1_000);

    private record Sent(
        List<String> expected,
        List<ShardRecord> shards,
        List<Change> changes,
        CompletableFuture<WriteReply> reply) {}

    final ShardRecord t;
    final ShardRecord u;
    private final Testbed bed;
    private final TestServer server;
    private final List<Sent> sent = new ArrayList<>();

    Beat(Testbed bed) throws Exception {
      this.bed = bed;
      server = bed.server("server", it -> it.withGather(ofMillis(60)));
      t = bed.newShardOn(server);
      u = bed.assign(bed.newShard(2, KeyRange.getDefaultInstance()), server);
      server.command(
          server.request(u.open()).addSchemas(Testbed.TABLE.toBuilder().setId(2).setName("u")));
      bed.sleep(ofSeconds(1));
      // The second is answered just after a beat, so all that is sent next waits for one.
      for (String row : List.of("first", "second")) {
        send(
                GATEWAY,
                Origin.newBuilder().setOnBehalfOf(Proxies.ITSELF),
                List.of(bed.changes.put(t, row, "v")))
            .join();
      }
    }

    void expect(String outcome, CertificateHolder caller, ShardRecord shard) {
      expect(List.of(outcome), caller, Origin.newBuilder(), shard);
    }

    void expect(
        List<String> outcomes, CertificateHolder peer, Origin.Builder origin, ShardRecord... to) {
      List<Change> changes =
          IntStream.range(0, to.length)
              .mapToObj(i -> bed.changes.put(to[i], sent.size() + "-" + i, VALUE))
              .toList();
      sent.add(new Sent(outcomes, List.of(to), changes, send(peer, origin, changes)));
      try {
        bed.sleep(ofMillis(2)); // so that they arrive in order
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }

    void check() {
      assertThat(sent)
          .filteredOn(it -> it.expected.equals(List.of(DONE)))
          .as("they wait for one beat")
          .isNotEmpty()
          .noneMatch(it -> it.reply.isDone());
      for (Sent call : sent) {
        assertThat(call.reply.join().getOutcomesList())
            .map(Beat::wordFor)
            .as("call %d", sent.indexOf(call))
            .isEqualTo(call.expected);
        for (int i = 0; i < call.changes.size(); i++) {
          String row = call.changes.get(i).getRow().toStringUtf8();
          assertThat(server.rowsOf(call.shards.get(i)).contains(row))
              .isEqualTo(call.expected.get(i).equals(DONE));
        }
      }
    }

    private CompletableFuture<WriteReply> send(
        CertificateHolder peer, Origin.Builder origin, List<Change> changes) {
      var request = WriteRequest.newBuilder().setClientId(100 + sent.size()).setPatient(true);
      request.setAcceptsParts(true).setOrigin(origin).addAllChanges(changes);
      return bed.simulation
          .node(bed.simulation.driver().host())
          .holding(peer)
          .network()
          .call(
              server.server().address(), DataGrpc.getWriteMethod(), request.build(), ofMinutes(1));
    }

    private static String wordFor(Outcome outcome) {
      Refusal refusal = outcome.getRefusal();
      if (!outcome.hasRefusal()) {
        return DONE;
      }
      return refusal.getDenied() ? DENIED : refusal.getLimit().name();
    }
  }

  private static CertificateHolder writer(String name) {
    return new CertificateHolder(name, AccessRole.READ_WRITE);
  }

  private static Origin.Builder onBehalfOf(CertificateHolder caller) {
    return Origin.newBuilder().setOnBehalfOf(Proxies.naming(caller));
  }

  private static Grant grant(String caller, String table) {
    return Grant.newBuilder().setCaller(caller).setPattern(table).setLevel(Level.WRITE).build();
  }

  private static AccessRules enforcing(Grant... grants) {
    return AccessRules.newBuilder().setEnforced(true).addAllGrants(List.of(grants)).build();
  }
}
