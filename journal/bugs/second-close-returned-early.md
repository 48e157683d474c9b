# One of several calls to close returned while requests were open

Id: none. Status: fixed.

Found by: an independent test of clients at version 9, in 6 of 24 tries.

**How it showed.** A program closed its client, and the callbacks of the failed requests closed it too. One of those calls returned while some futures were not complete.

**Cause.** All callers took the completions to wait for out of one queue, so each waited only for its part. The first to finish closing also stopped the noting of completions for the rest.

**Fix.** Only the first caller closes, and the others wait for that. A completion leaves the queue only once its future is done, and they are noted while any caller waits.

**Test.** `CallbackTest.aSecondCloseWaitsForWhatTheFirstIsWaitingFor` was seen to fail without the fix. A test of a whole client whose callbacks all close it passed in virtual time even without it, and was dropped.

**Cost.** None.
