# A client with a short timeout got patient ones refused

Status: fixed. It was in no release.

Found by: the record of a run on two cores, in which clients with a timeout of 70 s were refused 583 times beside one with 2 s. Then `OverloadTest.aHastyClientDoesNotGetAPatientOneRefused` of the drills.

## Cause

A flow may [fall behind](../decisions/shedding.md) by a sixteenth of its callers' timeout, between 1 and 5 s. Programs that give no name are one caller, and each period was judged by the timeout of the item that had waited longest in it.
So one period in which that was a hasty item began a spell after 1 s of arrears, and the spell shed everybody. A slow spell that a patient program waits out alone made it fail, once a probe with a short timeout used its table.

## Fix

| option | verdict |
|---|---|
| Judge by the longest timeout | Not built. The nearest deadline is served first, so in an overload a period may show no patient item. And hasty callers would time out where they should be refused |
| **Watch the two kinds apart** | Chosen. Calls with a timeout of up to 16 s have arrears and spells of their own. They still share the flow's turns and memory |

The fix was shown in the simulation. The run on two cores kept no logs, so it is not proved that this was its cause: its servers may have been overloaded in earnest.
