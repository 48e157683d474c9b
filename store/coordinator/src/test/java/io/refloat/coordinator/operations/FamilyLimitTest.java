package io.refloat.coordinator.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.FormerLimitsDescriptor;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FamilyLimitTest {
  @Test
  void aFamilyRemembersOnlySoManyRaisesOfItsLimits() {
    assertThat(refusalOfOneMoreRaise(999)).isEmpty();
    assertThat(refusalOfOneMoreRaise(1_000)).isPresent();
  }

  @Test
  void formerLimitsTakeFromTheRoomForFamilies() {
    List<FamilyDescriptor> many = families(1_000, 900);
    assertThat(FamilyLimit.refusal(new ClusterState(), families(1_000, 0), many)).isPresent();
  }

  private static Optional<Refusal> refusalOfOneMoreRaise(int raises) {
    return FamilyLimit.refusal(new ClusterState(), families(1, raises), families(1, raises + 1));
  }

  private static List<FamilyDescriptor> families(int count, int raises) {
    List<FormerLimitsDescriptor> former =
        Collections.nCopies(raises, new FormerLimitsDescriptor(0, 1, 0, 0));
    return Collections.nCopies(count, new FamilyDescriptor(1, "f", 2, 0, former));
  }
}
