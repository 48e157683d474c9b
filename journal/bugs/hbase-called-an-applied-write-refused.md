# HBase's API called a write refused that had been applied

Status: fixed.

Found by: [the independent check of the promises](../runs/promises-at-version-13.md), in its first run with HBase's API beside pauses. A server was killed with a put in hand, and its caller was paused before the heir had the retry.
The program got `QuotaExceededException`, of which the manual says that it has no effect. The put was in every later read. A program that sends its increments again after `limit resume` would count twice.

## Cause

The Java client had it right: `PAUSED`, with the effect `UNKNOWN`. `Failures` chose HBase's exception by the code alone, so the doubt was left only in the message.
The same held for a full table, a withdrawn grant, a rate limit that outlasts the timeout, a disabled table and a forgotten retry. Limits made it common: after three kills, 4,300 of 15,000 such refusals were in doubt.

## Fix

A failure whose effect is unknown is now a timeout, whatever its code, as it already was through a gateway. That is the one kind of exception that every HBase program must take for an unknown outcome.

We did not have servers look a retry up before they refuse it. That would settle the writes that had been applied, but the first attempt of any other may still be on its way, so the doubt would remain.

Test: `FailuresTest`.
