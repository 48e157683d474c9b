/**
 * Reads and writes small frames at the socket, past Netty's pipeline and buffers. See
 * journal/decisions/direct-sockets.md.
 */
@NullMarked
package io.refloat.protocol.sockets;

import org.jspecify.annotations.NullMarked;
