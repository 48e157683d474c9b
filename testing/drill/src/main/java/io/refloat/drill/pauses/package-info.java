/** Planned changes under load: how long a move, a split or a merge keeps a client waiting. */
package io.refloat.drill.pauses;
