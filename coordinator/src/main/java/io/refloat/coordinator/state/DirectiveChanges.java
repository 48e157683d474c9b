package io.refloat.coordinator.state;

/** What the changes of the {@link Directives} do to the state. */
record DirectiveChanges(ClusterState state) {
  void apply(Change.OfDirectives change) {
    Directives before = state.directives();
    switch (change) {
      case Change.AutomationSwitched(var automation, boolean on) ->
          state.set(before.with(automation, on));
      case Change.DrainBegun(var server, long operation) -> {
        Incarnation latest = state.servers().named(server).orElseThrow().incarnation();
        put(new Drain(server, operation, state.shardsOn(latest).stream().sorted().toList(), false));
      }
      case Change.DrainReversed(var server) -> {
        Drain drain = before.drainOf(server).orElseThrow();
        put(new Drain(server, drain.operation(), drain.shards(), true));
      }
      case Change.DrainEnded(var server) -> {
        state.set(before.without(server));
        state.touched(new Drain.Key(server));
      }
    }
  }

  private void put(Drain drain) {
    state.set(state.directives().with(drain));
    state.touched(new Drain.Key(drain.server()));
  }
}
