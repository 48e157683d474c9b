/**
 * Runs ordinary blocking code deterministically: its virtual threads take turns on one carrier in
 * an order drawn from a seed, time moves only when all of them wait, and the network misbehaves on
 * request. Start at {@link io.refloat.simulation.Simulation}.
 *
 * <p>The JVM needs {@code --add-opens java.base/java.lang=ALL-UNNAMED}, and {@code
 * -Djdk.trackAllThreads=false} so that the threads of killed nodes can be collected.
 */
package io.refloat.simulation;
