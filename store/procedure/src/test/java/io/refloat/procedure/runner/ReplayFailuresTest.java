package io.refloat.procedure.runner;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.procedure.lab.LabDomain;
import io.refloat.procedure.runner.Fleet.Member;
import io.refloat.simulation.Simulation;
import org.junit.jupiter.api.Test;

class ReplayFailuresTest {
  private static final String BUGS = "refloat_procedure_replay_bugs_total";
  private static final String SKIPS = "refloat_procedure_replay_skips_total";

  @Test
  void aRecordThatAStandbyCannotApplyCountsAsABugThoughASnapshotLeadsPastIt() {
    Simulation.run(
        1,
        simulation -> {
          var domain = new LabDomain();
          var fleet = new Fleet(simulation, 100_000, domain);
          Member first = fleet.startActive("a");
          Member standby = fleet.startStandby("b");
          standby.node().pause();
          first.note("deadly");
          fleet.pass(ofSeconds(15));
          failToReplay(domain, "deadly");
          standby.node().resume();
          fleet.pass(ofSeconds(1));

          assertThat(count(standby, BUGS)).isEqualTo(1);
          assertThat(count(standby, SKIPS)).isEqualTo(1);
          first.node().kill();
          assertThat(standby.notes()).containsExactly("by a", "deadly");
        });
  }

  @Test
  void withNoSnapshotTheErrorSaysThatItIsABug() {
    Simulation.run(
        1,
        simulation -> {
          var domain = new LabDomain();
          var fleet = new Fleet(simulation, 0, domain);
          Member first = fleet.startActive("a");
          first.note("deadly");
          fleet.pass(ofSeconds(1));
          first.node().kill();
          failToReplay(domain, "deadly");

          assertThatThrownBy(fleet.start("a").runner().stopped()::get)
              .hasMessageContaining("a bug in applying the entry");
        });
  }

  @Test
  void aSkipOverADamagedEntryIsCountedButIsNoBug() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation);
          fleet.startActive("a");
          Member standby = fleet.startStandby("b");
          standby.node().pause();
          fleet.pass(ofSeconds(15));
          fleet.damageEntry(1, 30, _ -> new byte[0]);
          standby.node().resume();
          fleet.pass(ofSeconds(1));

          assertThat(count(standby, SKIPS)).isEqualTo(1);
          assertThat(count(standby, BUGS)).isZero();
        });
  }

  private static void failToReplay(LabDomain domain, String note) {
    domain.beforeEachReplay(
        notes -> {
          if (notes.contains(note)) {
            throw new IllegalStateException("planted");
          }
        });
  }

  private static double count(Member member, String counter) {
    return member.node().metrics().value(counter);
  }
}
