# Two callers could keep all others out of a gateway

Id: N42. Status: fixed for two callers of a gateway.

Found by: a review of [an earlier fix](full-gateway-drops-answers.md).

**How it showed.** In virtual time, two callers that never read their answers left no room for a third's write.

**Cause.** Each caller left a quarter of the whole memory to others, whatever those held already.

**Fix.** Each leaves a quarter of what the others have left. Enough callers together can still fill a gateway.

**Test.** `FullGatewayTest.norDoTwoOfThem`, seen to fail.

**Cost.** Two busy callers are refused a little sooner.
