/** What HBase calls actions, alone or in batches, with the answers that its API gives for each. */
package io.refloat.hbase.action;
