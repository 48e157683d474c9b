# A gateway that was overloaded with large values closed whole connections

Id: G9. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for X10. The code before that fix did it too.

**How it showed.** When callers sent more large requests at once than a gateway had buffers for, it closed the connections that held the most, where it should have refused the calls that did not fit.
Small writes on those connections ended with an unknown outcome. It took 16 connections with four calls of 8 MB each.

**Cause.** A port closes connections once its buffers hold 300 MB. Calls were refused only at 400 MB, and all of that could be requests that were still arriving, and so lay in those buffers.

**Fix.** A request that has arrived is copied to the heap, and was charged for that copy then. It now pays for the copy as its bytes arrive. So unfinished requests hold at most half of the calls' memory, 200 MB, and the refusal comes first.

**Test.** `FullGatewayTest.requestsAreRefusedBeforeTheirUnfinishedBytesFillThePortsBuffers` fails without the fix.
The program that first showed the bug lost no connection and no small write with 64, 128 and 256 calls of 8 MB at once, in one run of each. The large calls that did not fit were told that they had not begun.

**Cost.** Half as many large requests can be arriving at once. The largest single request is as before.
