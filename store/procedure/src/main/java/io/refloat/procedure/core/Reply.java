package io.refloat.procedure.core;

/** Where the result of a request goes. It is called by whoever releases the request's batch. */
public interface Reply<R> {
  void succeed(R result);

  void fail(RuntimeException refusal);
}
