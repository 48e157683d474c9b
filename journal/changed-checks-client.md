# Changed checks of the client, the gateway and the drills' waits

Someone who did not write these changes read each of them. No assertion, limit or seed of an existing test in `client` or `gateway` was changed or removed.

| check | what it was | what it is now | who was right |
|---|---|---|---|
| `BACK_IN_TIME` in every recorded load | A request that was refused at once had not waited | The same checks, and also `RetryWaits`: it waits until a later request to its rows is answered | The change. It only adds ways to fail. It works in whole seconds, and one answer in a minute still satisfies it |
| The wait for a paused node (`OsProcess.isStill`) | It looked the id up in `/proc`, even if the node had died | A process that has ended is still | The change. A node that lives must stop every thread, as before |
| `ScriptedCluster` | A stand-in for the coordinator and servers | It can also answer for operations, and damage news of the map | It has no assertions, and its defaults are as before |
