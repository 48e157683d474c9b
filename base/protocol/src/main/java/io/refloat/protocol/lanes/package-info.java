/**
 * Bare connections for the calls that every write and read waits for: a log's appends, and the
 * confirmations of its tokens. {@link io.refloat.protocol.lanes.Lanes} is the caller's side and
 * {@link io.refloat.protocol.lanes.LanePort} the file node's. lane.proto has the format, and
 * journal/decisions/lanes.md the reasons.
 */
@NullMarked
package io.refloat.protocol.lanes;

import org.jspecify.annotations.NullMarked;
