/**
 * {@link io.refloat.storage.SharedStorage} on HDFS 3. A file is an HDFS file, and a log is a
 * directory of them, which is fenced by a rename and a lease recovery. Start at {@link
 * io.refloat.hdfs.HdfsStorage}; journal/decisions/hdfs-fencing.md has the argument.
 */
package io.refloat.hdfs;
