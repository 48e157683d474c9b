/** HBase's interfaces for tables and scanners, blocking and asynchronous, on the same work. */
package io.refloat.hbase.table;
