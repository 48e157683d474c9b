/**
 * A log as a directory of segments, each an HDFS file of one block. Only the last segment can be
 * acknowledged from. So a fence keeps segments from being added, and then stops and copies the
 * last.
 */
package io.refloat.hdfs.log;
