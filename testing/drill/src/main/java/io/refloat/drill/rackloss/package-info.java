/** The main job: lose a rack under live traffic, and measure the blackout from the client. */
package io.refloat.drill.rackloss;
