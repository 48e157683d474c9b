/** For an application's tests: a harness that crashes a procedure at every record. */
package io.refloat.procedure.testing;
