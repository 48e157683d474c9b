/**
 * Patterns and masks over bytes. Servers filter by them, and so do gateways, for those parts of
 * Bigtable's filters that servers cannot be asked for.
 */
package io.refloat.filter;
