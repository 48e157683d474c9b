package io.refloat.coordinator.detection;

import io.refloat.protocol.Address;

/** A process of any role, whose answer shows that its machine and its rack are there. */
public record WatchedNode(Address address, String rack, boolean isFileNode) {}
