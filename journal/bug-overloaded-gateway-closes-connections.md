# A gateway that is overloaded with large values closes whole connections

Id: G9. Status: open.

Found by: a tester, with real processes, who attacked the fix for X10. The code before that fix does it too.

## What a user sees

When callers send more large requests at once than a gateway has buffers for, it closes the connections that hold the most, where it should refuse the calls that do not fit.
Small writes on those connections then end with an unknown outcome. It took 16 connections with four calls of 8 MB each. Send fewer large values at once, or give them connections of their own.

## What is known

By reading, the port's limit on buffers, 300 MB, lies below the calls' own limit of 400 MB, so the cut comes before the refusal. No fix has been tried: calls should be refused while their unfinished bytes are below both.

**No test shows it yet.**
