/** Who holds each resource, and who is next. */
package io.refloat.procedure.locks;
