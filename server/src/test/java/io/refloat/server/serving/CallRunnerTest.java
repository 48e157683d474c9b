package io.refloat.server.serving;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.protocol.TrackedReply;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.Refusal;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.file.ReadScope;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallRunnerTest {
  private static final int GETS = 100;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workThatIsThrownAwayEndsTheFirstTurnAsWorkThatIsKeptDoes(boolean refused)
      throws InterruptedException {
    var environment = Environment.system();
    var budget = new MemoryBudget(environment, 32 << 20);
    var gets = new GetsThatStopHalfway(refused);
    var reply = new TrackedReply<List<Boolean>>();
    var terms = new PendingCall.Terms<List<Boolean>>(null, Progress::newBuilder, () -> {});
    var call = new PendingCall<>(gets, terms, environment, reply);
    var scheduler = new RequestScheduler(environment, budget);

    // An older read, so that these cannot overdraw.
    try (var _ = budget.reserve(MemoryBudget.Use.LARGE_READ, 1)) {
      new CallRunner<>(gets, call, scheduler, _ -> 1, environment).beginFromMemory().run();
    }

    assertThat(gets.triedFromMemory).isEqualTo(1);
    assertThat(reply.join()).hasSize(GETS).containsOnly(true);
    reply.sent().complete(true);
  }

  /** From memory, each copies megabytes and then is refused, or finds no room for more. */
  private static final class GetsThatStopHalfway implements RowOperations<Boolean, List<Boolean>> {
    private final boolean refused;
    int triedFromMemory;

    GetsThatStopHalfway(boolean refused) {
      this.refused = refused;
    }

    @Override
    public Supplier<Boolean> begin(int index, ReadScope scope) {
      if (!scope.mayWait()) {
        triedFromMemory++;
        scope.chargeResult(4 << 20);
        if (refused) {
          scope.dropResult();
        } else {
          scope.chargeResult(20 << 20);
        }
      }
      return () -> true;
    }

    @Override
    public int count() {
      return GETS;
    }

    @Override
    public long parts() {
      return 0;
    }

    @Override
    public Item item(int index) {
      return new Item(1, 0, null);
    }

    @Override
    public List<Boolean> finish(List<Supplier<Boolean>> begun) {
      return begun.stream().map(Supplier::get).toList();
    }

    @Override
    public Boolean refused(Refusal refusal) {
      return false;
    }

    @Override
    public int replyBytes(Boolean answer) {
      return 0;
    }

    @Override
    public List<Boolean> reply(List<Boolean> answers, Progress progress) {
      return answers;
    }
  }
}
