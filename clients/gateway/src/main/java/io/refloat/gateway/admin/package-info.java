/** Creates, describes, alters and drops tables. */
package io.refloat.gateway.admin;
