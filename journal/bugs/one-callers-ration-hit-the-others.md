# Through a gateway, one caller's overload was refused to the others (NL2)

An independent test of gateways at `482bd396` found it. Servers shed only a flooding caller, yet 103 of a quiet caller's 307 gets on the same gateway ended as `UNAVAILABLE`. Through another gateway all were served.

**Cause.** A server that sheds says what share of new requests it wants, and the client refuses the rest itself. `Rations` kept that by kind and table. A gateway has one client for all its callers.

**Fix.** The caller is part of the key. Its cost was not measured. The budget for retries is still shared, but only callers who are shed spend it.

**Test.** `OverloadTest.throughAProxyThatHoldsOnlyForTheCallerWhoWasShed`, in the client.
