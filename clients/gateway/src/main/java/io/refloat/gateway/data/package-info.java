/** Reads and writes rows. */
package io.refloat.gateway.data;
