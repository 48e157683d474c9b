/** A server's copy of tenants' rules, and its part in keeping their limits. */
package io.refloat.server.tenants;
