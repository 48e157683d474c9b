# A client's id came from an ordinary random source

Id: none; one of the small points beside R3. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** Only by reading. A shard knows a retry by the client's id and the change's number, so two clients with one id would be given each other's outcomes,
and a write could be acknowledged without being applied. Nobody made that happen.

**Cause.** The id came from `Environment.random()`, which is seeded from the clock. So did the token that makes the submission of an operation safe to repeat.

**Fix.** Both come from `secureRandom()`.

**Test.** `ClientIdTest` gives two clients the same ordinary random numbers. It failed without the fix.

**Cost.** One `SecureRandom` for each client, and one for each submission. We did not measure it.
