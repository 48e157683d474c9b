package io.refloat.coordinator.state;

/** Never used again, so a table made under an old name shares nothing with the old one. */
public record TableId(long value) {}
