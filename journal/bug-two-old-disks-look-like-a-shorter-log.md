# Two old disks look like a shorter log

Id: K34. Status: open.

## What a user sees

If two of the three disks of a log's last segment go back in time or lose their end, and the third does not answer, a recovery can miss the last writes without an error. The coordinator catches this, unless they were in the
server's last quarter of a second or it has died too. Never restore more than one file node from a snapshot before `refloat repair status` lacks no copy.

## Why there is no fix

It takes two bad disks among one segment's copies, which is past the fault model; the brief's promise is about crashes. Two restarted nodes that have five entries each, with the third node down, are just what a power cut
leaves of a sound log when one rack stays down. The brief wants that log fenced within 60 s. Nothing tells the two cases apart, unless every acknowledgement is also recorded in a fourth place, which could go back in time as well.

`BeyondTheModelTest.twoOldDisksDoNotPassForAShorterLog` shows it, and is expected to fail.
