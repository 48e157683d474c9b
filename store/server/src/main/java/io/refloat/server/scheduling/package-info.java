/**
 * Decides which of the clients' work goes on now. A call is admitted once, for one {@link
 * io.refloat.server.scheduling.Caller}, and each of its items is charged to that caller's {@link
 * io.refloat.server.scheduling.Flow} for the item's table. Flows share the memory, the processors
 * and storage. A flow that keeps offering more than it gets is overloaded, and then its items are
 * shed once they have waited a moment. Otherwise an item is dropped only at its deadline.
 */
package io.refloat.server.scheduling;
