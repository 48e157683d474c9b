/**
 * The recorded workloads of every drill, sent through the public client. Start at {@link
 * io.refloat.drill.load.Load}. They take time and threads from an {@code Environment} and their
 * choices from a seed, so they run unchanged inside the simulation.
 */
package io.refloat.drill.load;
