/**
 * How the coordinator's parts meet the procedure engine. All of them run on the engine's one
 * thread, and reach the world through a {@link io.refloat.coordinator.core.Term}.
 */
package io.refloat.coordinator.core;
