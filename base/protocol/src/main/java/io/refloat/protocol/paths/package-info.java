/**
 * The way to each peer. A connection that falls silent, or is rejected, is replaced by one that
 * works: a new direct one, or a tunnel through another node. So a partial partition costs a second
 * or two, and nothing above the network has to know of it.
 */
@NullMarked
package io.refloat.protocol.paths;

import org.jspecify.annotations.NullMarked;
