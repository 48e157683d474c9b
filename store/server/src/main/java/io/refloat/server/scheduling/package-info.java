/**
 * Decides which of the clients' work goes on now. A call is admitted once, against the memory
 * budget. Its items then queue for a processor and, if they need it, for storage, where tables take
 * turns. Nothing is refused for being slow: an item is dropped only when it cannot meet its
 * deadline.
 */
package io.refloat.server.scheduling;
