package io.refloat.coordinator.state;

/** What the changes of the {@link OperatorSettings} do to the state. */
record OperatorSettingChanges(ClusterState state) {
  void apply(ClusterChange.OfDirectives change) {
    OperatorSettings before = state.directives();
    switch (change) {
      case ClusterChange.AutomationSwitched(var automation, boolean on) ->
          state.set(before.with(automation, on));
      case ClusterChange.DrainBegun(var server, long operation) -> {
        IncarnationId latest = state.servers().named(server).orElseThrow().incarnation();
        put(new Drain(server, operation, state.shardsOn(latest).stream().sorted().toList(), false));
      }
      case ClusterChange.DrainReversed(var server) -> {
        Drain drain = before.drainOf(server).orElseThrow();
        put(new Drain(server, drain.operation(), drain.shards(), true));
      }
      case ClusterChange.DrainEnded(var server) -> {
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
