/**
 * Durable procedures: operations of many steps that end fully completed or fully rolled back,
 * whatever crashes. This package is all that an application sees while it runs.
 *
 * <p>Throughout, {@code S} is the state that the procedures govern, {@code C} a change to it, and
 * {@code E} an effect on the world outside. The application describes the first two in a {@link
 * io.refloat.procedure.Domain}, carries out the third in a {@link io.refloat.procedure.Leader}, and
 * writes one {@link io.refloat.procedure.Procedure} for each operation.
 */
package io.refloat.procedure;
