/**
 * Runs one call of the application's. Its work is written once, as a chain of futures, which the
 * blocking API runs on the waiting thread and the asynchronous API on the client's.
 */
package io.refloat.hbase.call;
