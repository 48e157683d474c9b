# A quiet table's split waited behind a flood on many other tables

Status: fixed.

Found by: a change to recovery that shifted the schedule of `AdmissionTest`, whose one seed had passed by luck. Nine seeds of twelve then failed.

## What a user saw

With splits waiting on 120 tables of one server, a split of another table ended after about 130 of them. It should have passed them.

## Cause

`AdmissionQueue` puts an operation as many rounds ahead as its table has work waiting, and its clock leapt to the round of each operation that it let in. A flood that arrives at once has one round.
So from its first turn on, any newcomer was behind all of it. The test passed only if its split came before that first turn.

## The fix

The clock now advances as in weighted fair queueing: by one round for as many turns as the waiting operations have in a round.

## Test

`AdmissionQueueTest` stages both the passing and the flood's own turn. The older test now passes twelve seeds of twelve.
