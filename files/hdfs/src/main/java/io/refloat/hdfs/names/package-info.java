/** Where names and counters lie in HDFS, and how they are taken, found and listed. */
package io.refloat.hdfs.names;
