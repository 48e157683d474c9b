/**
 * How an heir gets its edits out of a dead server's fenced log, with nothing written on the way.
 * {@link io.refloat.server.recovery.RecoveryContext} gathers them, stretch by stretch. Each stretch
 * is split by a {@link io.refloat.server.recovery.WalSplitter}: another survivor's if that saves
 * work, and otherwise its own.
 */
package io.refloat.server.recovery;
