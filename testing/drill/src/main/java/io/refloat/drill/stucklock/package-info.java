/** One procedure sits on the lock of a table with thousands queued behind it, and a server dies. */
package io.refloat.drill.stucklock;
