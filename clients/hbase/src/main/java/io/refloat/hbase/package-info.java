/**
 * HBase's Java API on Refloat's client. It gives the answers of an HBase that has one region and
 * has just compacted, or refuses. See docs/using/from-hbase.md and journal/decisions/hbase-api.md.
 */
package io.refloat.hbase;
