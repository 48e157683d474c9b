/** Hadoop's own NameNode and DataNode, set up for a cluster on one machine. */
package io.refloat.hdfs.local;
