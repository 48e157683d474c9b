package io.refloat.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.refloat.console.OperationIndex.Link;
import io.refloat.console.OperationIndex.Tree;
import io.refloat.protocol.admin.Operation;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OperationIndexTest {
  @Test
  void theHolderAtTheEndOfALongQueueIsBlamedForAllOfIt() {
    List<Operation> queue =
        LongStream.rangeClosed(1, 10_000)
            .mapToObj(id -> id == 1 ? operation(1) : operation(id, id - 1))
            .toList();
    var index = new OperationIndex(queue, true);

    assertThat(index.page("", 0).holders())
        .extracting(it -> it.operation().getId(), Tree::keepsWaiting)
        .containsExactly(tuple(1L, 9_999));
    assertThat(index.page("", 9_990).rows()).hasSize(10);
    assertThat(index.chain(queue.get(2)))
        .extracting(Link::depth, it -> it.operation().getId())
        .containsExactly(tuple(1, 2L), tuple(2, 1L));
  }

  @Test
  void pagesOfDifferentInstantsMayNameAMissingOperationOrFormACircle() {
    var index = new OperationIndex(List.of(operation(1, 2), operation(2, 1, 77)), true);

    assertThat(index.chain(operation(1, 2))).hasSize(1);
    assertThat(index.page("", 0).holders()).isEmpty();
  }

  @Test
  void childrenAreListedUnderTheirParentAndAStuckOneIsNeverLeftOut() {
    List<Operation> family =
        LongStream.rangeClosed(1, 100)
            .mapToObj(id -> operation(id).toBuilder().setParentId(id == 1 ? 0 : 1))
            .map(it -> it.getId() == 100 ? it.setState(Operation.State.STUCK).build() : it.build())
            .toList();
    var index = new OperationIndex(family, true);

    assertThat(index.page("", 0).rows())
        .singleElement()
        .satisfies(root -> assertThat(root.childCount()).isEqualTo(99))
        .satisfies(
            root -> assertThat(root.children().getFirst().operation().getId()).isEqualTo(100));
    assertThat(index.page("", 0).holders()).hasSize(1);
    assertThat(index.page(" STUCK  split ", 0).rows()).hasSize(1);
  }

  static Operation operation(long id, long... blockers) {
    var operation = Operation.newBuilder().setId(id).setDescription("split t");
    LongStream.of(blockers).forEach(it -> operation.addBlockersBuilder().setOperationId(it));
    return operation.build();
  }
}
