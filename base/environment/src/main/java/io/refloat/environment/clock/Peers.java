package io.refloat.environment.clock;

import java.util.Collection;

/**
 * The servers that keep the time too, as far as the asker knows.
 *
 * @param nodes those that it asks
 * @param areAll there are no others
 * @param spanMachines some of them are not on the asker's machine
 */
public record Peers(Collection<String> nodes, boolean areAll, boolean spanMachines) {}
