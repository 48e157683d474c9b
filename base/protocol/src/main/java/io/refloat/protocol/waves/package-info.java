/**
 * Waves, by which a coordinator tells a whole rack's servers something in one call. See
 * journal/decisions/recovery-waves.md.
 */
@NullMarked
package io.refloat.protocol.waves;

import org.jspecify.annotations.NullMarked;
