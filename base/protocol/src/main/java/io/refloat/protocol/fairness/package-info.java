/** How a port shares what is scarce between its callers, and drops one of them. */
package io.refloat.protocol.fairness;
