/** Makes one node slow but leaves it alive, and measures what that costs all clients. */
package io.refloat.drill.limp;
