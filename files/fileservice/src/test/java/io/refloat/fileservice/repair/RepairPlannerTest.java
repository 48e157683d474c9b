package io.refloat.fileservice.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.NodeTable;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.copysets.Copysets;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.Retirement;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairPlannerTest {
  /**
   * A node's first letter is its rack. It may be marked dead (-), gone (x), suspect (?), retiring
   * (>) or full (!).
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          all is well                      | a1 b1 c1     | d1    |
          a node may yet come back         | a1 b1 c1-    | d1    |
          unless only one copy is left     | a1 b1- c1-   | d1    | d1 -> a1 d1 b1
          a node is gone                   | a1 b1 c1x    | a2 d1 | d1 -> a1 b1 d1
          and so is its rack               | a1 b1 c1x    | a2    | a2 -> a1 b1 a2
          nowhere to go                    | a1 b1 c1x    | d1!   |
          sealed on two                    | a1 b1        | b2 c1 | c1 -> a1 b1 c1
          a rack has returned              | a1 a2 b1     | b2 c1 | c1 -> a1 b1 c1
          two racks are all there are      | a1 a2 b1     | b2    |
          a suspect copy is mended         | a1? b1 c1    | d1    | a1 -> a1 b1 c1
          or moved if its disk is full     | a1?! b1 c1   | d1    | d1 -> b1 c1 d1
          no copy is alive                 | a1x b1x c1x  | d1    |
          a node is retiring               | a1> b1 c1    | b2 d1 | d1 -> b1 c1 d1
          or two, one in the target's rack | a1> b1> c1   | a2    | a2 -> c1 a2 b1
          or all three                     | a1> b1> c1>  | a2    | a2 -> a2 b1 c1
          but not into fewer racks         | a1> b1 c1    | b2    |
          nor while another is awaited     | a1> b1- c1   | d1    |
          and a gone one is replaced first | a1> b1x c1   | d1    | d1 -> c1 d1 a1
          a fourth copy is given up        | a1> b1 c1 d1 | e1    | b1 -> b1 c1 d1
          """)
  void prescribesTheNextStep(
      String situation, String holders, String others, @Nullable String expected) {
    var nodes = new TreeMap<String, NodeRecord>();
    for (String word : (holders + " " + others).split(" ", -1)) {
      boolean alive = !word.contains("-") && !word.contains("x");
      var node =
          new NodeRecord(
                  word.substring(0, 2),
                  word.substring(0, 1),
                  new Address("host", 1),
                  1,
                  !word.contains("!"),
                  false,
                  alive)
              .with(word.contains(">") ? Retirement.RETIRING : Retirement.IN_SERVICE);
      nodes.put(node.name(), node);
    }
    FileNodeSnapshot fleet =
        FileNodeSnapshot.of(
            new NodeTable(1, nodes),
            Copysets.NONE,
            Set.copyOf(marked(holders, "x")),
            Set.copyOf(marked(holders, "x")));
    var segment = new Sealed(new SegmentId(1, 1), marked(holders, ""), new FrameRange(100, 0, 1));

    Optional<RepairTask> remedy =
        new RepairPlanner(
                segment,
                fleet,
                new CopyObservations(
                    Set.copyOf(marked(holders, "?")), Set.of(), Set.of(), 0, false))
            .remedy(new Random(1));

    assertThat(remedy.map(r -> r.target().name() + " -> " + String.join(" ", r.nodesAfter())))
        .as(situation)
        .isEqualTo(Optional.ofNullable(expected));
  }

  private static List<String> marked(String words, String mark) {
    return Stream.of(words.split(" "))
        .filter(word -> word.contains(mark))
        .map(word -> word.substring(0, 2))
        .toList();
  }
}
