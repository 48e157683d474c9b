/** Bigtable's row filters, and the part of each that the store can do itself. */
package io.refloat.gateway.filter;
