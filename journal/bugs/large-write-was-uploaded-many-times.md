# A gateway uploaded a large write many times over a slow link

Id: GW18. Status: fixed.

Found by: an independent test of the clients at `2e3b458a`, as a lead.

**How it showed.** Against a scripted server, a write that took 1.5 s on its way was sent four times. By the same rule one of 10 s is sent seven times, which uses up the gateway's 70 s.

**Cause.** [A copy may be on its way for 250 ms](paused-gateway-sent-a-stale-write.md), and each refusal only doubled that.

**Fix.** After a refusal, a copy gets twice as long as the last one took, but no longer than its bytes would take at 64 KB/s. So a pause does not loosen the bound for a small write.
To go by size alone would save the first upload too, but would let every large write land late on a quick link.

**Test.** `SlowUploadTest.aLargeWriteIsSentOnlyTwice` was seen to fail without the fix.

**Cost.** After one long delay, the next copy of a large write may take twice as long before it is refused.
