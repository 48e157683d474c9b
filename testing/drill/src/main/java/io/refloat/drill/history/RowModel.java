package io.refloat.drill.history;

import org.jspecify.annotations.Nullable;

/** What each call means, for a row whose state is the value of its last write. */
final class RowModel implements OrderSearch.Model<Long, Call> {
  @Override
  public @Nullable Long after(Long state, Call call) {
    boolean allowed =
        switch (call.kind()) {
          case PUT, DELETE -> true;
          case EXPIRY -> call.argument() == state;
          case INCREMENT -> call.outcome() == Call.Outcome.UNKNOWN || call.value() == state + 1;
          case CHECK_AND_PUT ->
              (call.argument() == state) != (call.outcome() == Call.Outcome.NOT_MET);
          case GET, SCANNED -> call.value() == state;
          case SCAN -> throw new IllegalArgumentException("a scan is checked row by row");
        };
    if (!allowed) {
      return null;
    }
    if (onlyReads(call)) {
      return state;
    }
    return call.kind() == Call.Kind.INCREMENT ? state + 1 : call.value();
  }

  @Override
  public boolean onlyReads(Call call) {
    return !call.mayHaveWritten();
  }
}
