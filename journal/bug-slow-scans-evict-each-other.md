# Many slow scans through a gateway evict each other

Id: G8. Status: open.

Found by: a tester of the gateway's fixes, with real processes.

## What a user sees

With more slow scans than a gateway has memory for, nearly none gets anywhere. By default that is over some 250 from one machine. 450 got about 50 rows a second together, where 250 got 1,900.
No answer is wrong or short. Run fewer scans at once, or more gateways.

## What is known

By reading: a scan holds a page of about 1 MB, so it counts as stalled once it has waited for its caller for 0.3 s in all. A new call then ends it, rather than be refused. It comes back, and ends the next.

Before [G1](bug-node-scans-ended-early-with-no-error.md) was fixed, such scans ended short with no error. [The share for one caller](bug-full-gateway-drops-answers.md) has brought the limit down from about 350 scans.
We kept both fixes, since a wrong answer, and one caller who keeps all others out, are worse.

No fix has been tried. A new call should be refused rather than end one that has lately taken data, but a hostile caller must not be able to stay by reading a byte now and then. Smaller pages, when memory is short, would help too.

`CallMemoryTest.aNewCallIsRefusedRatherThanEndScansThatAreBeingRead` is expected to fail.
