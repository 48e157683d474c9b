/** The gateway's translation the other way round, so that drills can send their load through it. */
package io.refloat.gateway.reverse;
