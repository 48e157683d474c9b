/**
 * The bytes of a segment, which are the same in a writer's memory, on the wire and on every disk:
 * {@link io.refloat.fileservice.segment.Frames}. A log is a chain of segments, and a file is one.
 * Also what its writer and repair share in placing its copies.
 */
package io.refloat.fileservice.segment;
