/** Runs YCSB's own client, in a process of its own, and reads its reports. */
package io.refloat.drill.ycsb;
