# Nineteen statements that disagreed

An independent reader of the manual at `67bf8071` listed nineteen statements that contradicted each other or the code.
Where the system could keep the stronger one, we made it so. We corrected a document only where it was simply wrong. Where a bug stands between the two, the promise stays and the bug is listed.

| | statement | outcome |
|---|---|---|
| 1 | Every write has three copies | Corrected. Two are taken while no third can be had, or a lost rack of three would stop all writes |
| 2 | K34 loses a quarter of a second | Corrected: up to a second in a large cluster |
| 3 | The README lists every wrong answer | Made so, and CI holds the list against the tests |
| 4 | Undo lasts a day | It now gives way only to a lasting shortage that it can cure. The help and Javadoc name that condition |
| 5 | Snapshots need version 6 | Corrected: a time of expiry needs 7 |
| 6 | No request fails in an upgrade | Made so. A gateway sends an older server nothing that it would refuse |
| 7 | A client's 70 s outlast any recovery | **Not made so.** See below |
| 8 | File nodes in two racks suffice | Corrected: with three zones they must be in two |
| 9 | Every port speaks only TLS | Corrected: probes over UDP carry no data, and have none |
| 10 | The excess is refused at once | The promise stands. See N55 in [the list of bugs](../bugs/README.md) |
| 11 | No write through a gateway begins after its deadline | True where the gateway can tell the write's age, as the page now says. The rest is K18 |
| 12 | A pause of all nodes costs only time | The promise stands. See C44 and C48 |
| 13 | A token has no limit | Corrected: a day |
| 14 | A drained server gets no shards | The promise stands. See C35 |
| 15 | Three catalog members will do | Corrected in the help |
| 16 | What a slow clock is refused | Corrected. The data model has the whole list |
| 17 | A name is limited only in length | Corrected. The characters are listed |
| 18 | `monitor` sees no row keys | Made so |
| 19 | Every benchmark checks its writes | Corrected. The one that did not says so |

## The client's timeout

The 60 s count from detection. Silence is detected in 2 s, but a server that sends heartbeats and cannot be called takes 23 s, and some troubles take 31 s.
So a request can time out if a rare trouble meets a recovery of over 39 s. We have seen recoveries that long only on starved machines, which is T1.

A default of 100 s would close the gap. We left it at 70, because programs have set their own limits around it, and servers size their memory of outcomes by it. The Javadoc now says what it covers.
