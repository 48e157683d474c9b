package io.refloat.gateway.data;

import io.refloat.filter.FilterMeter;
import io.refloat.gateway.calls.CallMemory.Reservation;
import io.refloat.gateway.calls.GatewayCall;
import org.jspecify.annotations.Nullable;

/** Charges a filter's costs to its call, until it is closed. Most rows allocate nothing. */
final class CallFilterMeter implements FilterMeter, AutoCloseable {
  private final GatewayCall call;
  private @Nullable Reservation held;

  CallFilterMeter(GatewayCall call) {
    this.call = call;
  }

  @Override
  public void compute(long steps) {
    call.compute(steps);
  }

  @Override
  public void allocate(long bytes) {
    if (held == null) {
      held = call.reserve();
    }
    held.add(bytes);
  }

  @Override
  public void close() {
    if (held != null) {
      held.close();
    }
  }
}
