package io.refloat.fileservice.catalog.state;

import java.util.List;

/**
 * The sealed segments that are listed on just these nodes, in this order, and are not empty. The
 * nodes are nearly always a copyset, so millions of segments have only thousands of placements.
 */
public record Placement(List<String> nodes, int segments, long bytes) {}
