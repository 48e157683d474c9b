/** HBase's buffered mutators, blocking and asynchronous, on the same buffer. */
package io.refloat.hbase.buffer;
