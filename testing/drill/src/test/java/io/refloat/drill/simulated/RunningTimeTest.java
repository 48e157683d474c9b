package io.refloat.drill.simulated;

/** A cell's age is the time for which the cluster has run, whatever wall clocks say. */
class RunningTimeTest
    implements UnrecordedTimeCases,
        ColdStartCases,
        WallClockCases,
        StoppedCoordinatorCases,
        SuspendedServerCases,
        ClockLeapCases,
        PausedClusterCases,
        LoneServerCases {
  /** Like HDFS. */
  @Override
  public Machines.Storage storage() {
    return Machines.Storage.WITHOUT_CLOCKS;
  }
}
