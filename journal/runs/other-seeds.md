# The tests with one fixed seed, on other seeds

Two such tests once passed only by luck. So at `475a125b` we added 1,000, 2,000 and so on up to 6,000 to every simulation's seed, and each time ran the 849 tests of the 81 classes that use one. The simulated months were left out.

| test | failed | cause |
|---|---|---|
| `WrongClockTest`, two of its cases | 8 times | A real bug, C25: a server's request to join carried an old reading of its clock. It is fixed |
| `InspectionTest.aDeathThatNobodyWatchedCanBeSeenLater` | 2 of 6 | By reading, the test: it looks for a suspect one second after the fault, and a server becomes one a second after its last heartbeat has *arrived* |
| `LostLogTest.aDeposedCoordinatorDoesNotReportALogThatItsSuccessorHasDeleted` | 1 of 6 | The test: that seed draws a cluster with one coordinator, so there is no successor |

The last two were left as they are. They repeat from their seeds, but a change of schedule may fail the first of them.
Six other seeds would miss most failures that are rarer than one in ten.
