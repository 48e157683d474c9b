/**
 * A decoder must give a value or the error that it declares, in bounded memory and time, whatever
 * bytes it is given. {@code ./dev fuzz} looks for bytes that break this, guided by coverage, and
 * {@link io.refloat.fuzz.CorpusTest} replays what earlier campaigns kept.
 *
 * <p>Each target lies in its decoder's package, and puts right the checksums in its input, or else
 * the fuzzer would never get past them.
 */
package io.refloat.fuzz;
