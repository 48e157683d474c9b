package io.refloat.procedure.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.lab.Bench;
import io.refloat.procedure.lab.Lab;
import io.refloat.procedure.testing.Rig;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Random trees with random locks, under crashes, cancels, and answers that come in any order. */
class RandomTreesTest {
  private static final List<String> COMPLETED = List.of("first", "second", "commit", "last");
  private static final List<List<String>> ROLLED_BACK =
      List.of(
          List.of(),
          List.of("first", "undo-first"),
          List.of("first", "second", "undo-second", "undo-first"));

  @Property(tries = 500)
  void allEndWholeOrUndoneAndThoseThatConflictNeverInterleave(
      @ForAll @IntRange(min = 1, max = 12) int count, @ForAll Random random) {
    List<Tree> roots =
        IntStream.range(0, count).mapToObj(i -> Tree.random("p" + i, random)).toList();
    var bench = new Bench();
    runToTheEnd(bench, roots, random);
    bench.restart();

    assertThat(bench.rig.bugs()).isEmpty();
    List<Tree> all = roots.stream().flatMap(Tree::withDescendants).toList();
    Map<String, Span> spans = spans(bench.notes());
    for (Tree tree : all) {
      checkWholeOrUndone(tree, spans);
      all.stream()
          .filter(other -> !other.name().equals(tree.name()) && tree.conflictsWith(other))
          .filter(other -> !tree.isAncestorOf(other) && !other.isAncestorOf(tree))
          .forEach(
              other ->
                  assertThat(span(spans, tree).overlaps(span(spans, other)))
                      .as("%s overlaps %s", tree, other)
                      .isFalse());
    }
    for (Tree root : roots) {
      ProcedureStatus status = bench.status(bench.rig.view().submitted(root.name()).orElseThrow());
      assertThat(status.state() == ProcedureStatus.State.COMPLETED)
          .isEqualTo(span(spans, root).steps().equals(COMPLETED));
    }
  }

  private static void checkWholeOrUndone(Tree tree, Map<String, Span> spans) {
    Span span = span(spans, tree);
    if (span.steps().contains("commit")) {
      assertThat(span.steps()).isEqualTo(COMPLETED);
      tree.withDescendants()
          .forEach(part -> assertThat(span(spans, part).steps()).isEqualTo(COMPLETED));
    } else {
      assertThat(ROLLED_BACK).contains(span.steps());
    }
    tree.withDescendants()
        .forEach(part -> assertThat(span(spans, part).last()).isLessThanOrEqualTo(span.last()));
  }

  /** A deadlock or a lost wake-up shows as a time with live procedures and nothing left to do. */
  private static void runToTheEnd(Bench bench, List<Tree> roots, Random random) {
    Rig<Lab, String, String> rig = bench.rig;
    var unsent = new ArrayDeque<>(roots);
    while (true) {
      int dice = random.nextInt(100);
      Optional<Batch<String>> batch = rig.next();
      if (dice < 2) {
        batch.filter(_ -> random.nextBoolean()).ifPresent(rig::persist);
        rig.crash();
        bench.effects.clear();
        unsent = new ArrayDeque<>(roots);
        continue;
      }
      batch.ifPresent(rig::persist);
      batch.ifPresent(rig::release);
      if (!unsent.isEmpty() && (batch.isEmpty() || dice < 30)) {
        Tree root = unsent.removeFirst();
        rig.engine().post(t -> t.submit(root.script(), root.name(), Duration.ofDays(1)));
      } else if (!bench.effects.isEmpty() && (batch.isEmpty() || dice < 50)) {
        String effect = bench.effects.remove(random.nextInt(bench.effects.size()));
        rig.engine().post(t -> t.change("did " + effect));
      } else if (batch.isEmpty()) {
        break;
      } else if (dice >= 98) {
        String victim = roots.get(random.nextInt(roots.size())).name();
        rig.engine().post(t -> t.submitted(victim).ifPresent(id -> t.cancel(id, "cancelled")));
      }
    }
    assertThat(rig.view().procedures(new ProcedureId(0), 100, true)).isEmpty();
  }

  private static Map<String, Span> spans(List<String> notes) {
    var spans = new HashMap<String, Span>();
    for (int at = 0; at < notes.size(); at++) {
      String note = notes.get(at);
      String name = note.substring(0, note.indexOf(' '));
      Span known = spans.getOrDefault(name, new Span(at, at, new ArrayList<>()));
      known.steps().add(note.substring(name.length() + 1));
      spans.put(name, new Span(known.first(), at, known.steps()));
    }
    return spans;
  }

  private static Span span(Map<String, Span> spans, Tree tree) {
    return spans.getOrDefault(tree.name(), new Span(-1, -1, List.of()));
  }

  /** Where a procedure's notes begin and end among all notes. */
  private record Span(int first, int last, List<String> steps) {
    boolean overlaps(Span other) {
      return first >= 0 && other.first >= 0 && first <= other.last && other.first <= last;
    }
  }
}
