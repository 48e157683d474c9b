/**
 * Probes, which ask only whether a process runs. They are datagrams, so that a lost one delays no
 * other, and they wait behind no request. See journal/decisions/detecting-a-lost-rack.md.
 */
@NullMarked
package io.refloat.protocol.probes;

import org.jspecify.annotations.NullMarked;
