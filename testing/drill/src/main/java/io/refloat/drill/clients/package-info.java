/** The options of the clients that drills and their tests use. */
package io.refloat.drill.clients;
