/** Durable procedures: steps, rollback, locks and their log. */
package io.refloat.procedure;
