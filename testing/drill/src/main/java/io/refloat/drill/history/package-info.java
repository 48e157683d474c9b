/**
 * What clients sent and got, and the checks of it against journal/promises.md. Nothing here knows
 * how Refloat works inside. A {@link io.refloat.drill.history.Recorder} makes a {@link
 * io.refloat.drill.history.History}, which {@link io.refloat.drill.history.HistoryCheck} judges row
 * by row. No check passes what it could not decide.
 */
package io.refloat.drill.history;
