/**
 * The storage drill: a {@linkplain io.refloat.drill.storage.workload workload} that checks every
 * answer, run against real processes while they are harmed in every way that the fault model
 * allows.
 */
package io.refloat.drill.storage;
