package io.refloat.drill.history;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Watches one row that is written straight to one server. Every open of a shard takes a new epoch.
 * So if two looks at the map show the row open elsewhere under the same epoch, the server had no
 * right to acknowledge a write that was sent and answered between them. Safe from any thread.
 */
public final class OwnerCheck {
  private final ViolationLog violations;
  private final List<Call> acknowledged = new ArrayList<>();
  private @Nullable Sighting firstElsewhere;

  /** What the map said of the row, at some time in {@code asked}. */
  public record Sighting(Window asked, long epoch, boolean openElsewhere) {}

  public OwnerCheck(ViolationLog violations) {
    this.violations = violations;
  }

  /** Notes a write that was sent straight to the server, whatever its outcome. */
  public synchronized void sent(Call write) {
    if (write.outcome().answered()
        && firstElsewhere != null
        && write.invoked() > firstElsewhere.asked().to()) {
      acknowledged.add(write);
    }
  }

  /** Notes a look at the map. Looks do not overlap each other. */
  public synchronized void saw(Sighting sighting) {
    if (firstElsewhere == null || firstElsewhere.epoch() != sighting.epoch()) {
      firstElsewhere = sighting.openElsewhere() ? sighting : null;
      acknowledged.clear();
      return;
    }
    for (Call write : acknowledged) {
      if (write.returned() < sighting.asked().from()) {
        violations.add(
            Violation.of(
                Promise.ONE_WRITER,
                "a server acknowledged a write to a shard that was open on another",
                List.of(firstElsewhere, write, sighting)));
      }
    }
    acknowledged.removeIf(write -> write.returned() < sighting.asked().from());
  }
}
