/** Offers a cluster far more than it can do, and measures what it still does, and for whom. */
package io.refloat.drill.overload;
