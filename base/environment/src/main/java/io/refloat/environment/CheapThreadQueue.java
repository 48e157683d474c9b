package io.refloat.environment;

import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.management.ManagementFactory;
import java.lang.management.PlatformManagedObject;
import java.util.function.LongSupplier;

/** How many virtual threads wait for a carrier. Looked up by name, since clients run on Java 17. */
final class CheapThreadQueue {
  static final LongSupplier LENGTH = find();

  private CheapThreadQueue() {}

  private static LongSupplier find() {
    try {
      Class<? extends PlatformManagedObject> type =
          Class.forName("jdk.management.VirtualThreadSchedulerMXBean")
              .asSubclass(PlatformManagedObject.class);
      return MethodHandleProxies.asInterfaceInstance(
          LongSupplier.class,
          MethodHandles.publicLookup()
              .findVirtual(type, "getQueuedVirtualThreadCount", MethodType.methodType(long.class))
              .bindTo(ManagementFactory.getPlatformMXBean(type)));
    } catch (ReflectiveOperationException e) {
      return () -> 0;
    }
  }
}
