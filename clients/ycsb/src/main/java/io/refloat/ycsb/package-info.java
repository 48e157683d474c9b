/** Lets the Yahoo! Cloud Serving Benchmark drive Refloat. {@code refloat bench ycsb} runs it. */
package io.refloat.ycsb;
