/** Names, cells and failures, from one store's form to the other's. */
@NullMarked
package io.refloat.hbase.mapping;

import org.jspecify.annotations.NullMarked;
