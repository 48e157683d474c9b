package io.refloat.storage;

/** A process of shared storage that runs a build of Refloat, and so takes part in upgrades. */
public record StorageNode(String name, String role, String address) {}
