package io.refloat.server.scheduling;

import io.refloat.protocol.data.Origin;

/** Calls of one table, for tests that do not come through a port. */
public final class Admissions {
  private Admissions() {}

  private record Alike(int count, long table, int timeout, boolean isInherited)
      implements Admission.Items {
    @Override
    public boolean waitsForRecovery(int index, boolean hasDetoured) {
      return isInherited;
    }

    @Override
    public long tableOf(int index) {
      return table;
    }

    @Override
    public int timeoutMillis(int index) {
      return timeout;
    }
  }

  /** Of a caller that says nothing of itself. */
  public static Admission of(RequestScheduler scheduler, int items, long heapBytes) {
    return scheduler.admit(
        new Admission.Call(
            Caller.NAMELESS,
            WorkKind.GET,
            Origin.getDefaultInstance(),
            new Alike(items, 1, 0, false),
            0,
            heapBytes));
  }

  static Admission ofOne(
      RequestScheduler scheduler, Caller caller, long table, Origin origin, int timeoutMillis) {
    return ofOne(scheduler, caller, table, origin, timeoutMillis, false, 64);
  }

  static Admission ofOne(
      RequestScheduler scheduler,
      Caller caller,
      long table,
      Origin origin,
      int timeoutMillis,
      boolean isInherited,
      long heapBytes) {
    var item = new Alike(1, table, timeoutMillis, isInherited);
    return scheduler.admit(new Admission.Call(caller, WorkKind.GET, origin, item, 0, heapBytes));
  }

  static Flow flowOf(RequestScheduler scheduler, Caller caller, long table) {
    Admission admission = ofOne(scheduler, caller, table, Origin.getDefaultInstance(), 0);
    admission.release();
    return admission.firstFlow();
  }
}
