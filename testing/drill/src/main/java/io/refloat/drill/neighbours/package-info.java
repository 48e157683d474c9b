/** Has one caller misbehave, and measures what that costs the others. */
package io.refloat.drill.neighbours;
