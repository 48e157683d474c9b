/** Names, cells and failures, from one store's form to the other's. */
package io.refloat.hbase.mapping;
