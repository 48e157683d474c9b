/** What the drills of the store share: a running cluster with a client and recorded load. */
package io.refloat.drill.stage;
