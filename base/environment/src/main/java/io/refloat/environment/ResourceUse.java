package io.refloat.environment;

import java.util.function.LongBinaryOperator;

/**
 * Linux's running totals for one process and for its machine. What is unknown stays zero. Times are
 * in microseconds, and are summed over threads or processors.
 *
 * @param running for which the process's threads had a processor
 * @param queued for which they were ready to run, and had none
 * @param machineUser of all processors, in programs
 * @param machineKernel in the kernel and its interrupts, which is mostly sending and receiving
 * @param machineDisk idle while a thread waited for a disk
 * @param machineStolen withheld by a virtual machine's host
 */
public record ResourceUse(
    long running,
    long queued,
    long machineUser,
    long machineKernel,
    long machineDisk,
    long machineStolen,
    long machineIdle) {
  public static final ResourceUse UNKNOWN = new ResourceUse(0, 0, 0, 0, 0, 0, 0);

  public ResourceUse since(ResourceUse earlier) {
    LongBinaryOperator gain = (now, then) -> Math.max(now - then, 0);
    return new ResourceUse(
        gain.applyAsLong(running, earlier.running),
        gain.applyAsLong(queued, earlier.queued),
        gain.applyAsLong(machineUser, earlier.machineUser),
        gain.applyAsLong(machineKernel, earlier.machineKernel),
        gain.applyAsLong(machineDisk, earlier.machineDisk),
        gain.applyAsLong(machineStolen, earlier.machineStolen),
        gain.applyAsLong(machineIdle, earlier.machineIdle));
  }
}
