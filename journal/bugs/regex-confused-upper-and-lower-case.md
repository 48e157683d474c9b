# Some regular expressions matched the wrong rows

Id: G3. Status: fixed.

Found by: a tester of the clients and connectors, with real processes.

**How it showed.** Through a gateway, the filter `Y|[Yy]es` missed `yes`, and `[Ee]rror|E[0-9]+` passed `e42`. A `CheckAndMutateRow` with the second deleted a row that it should have kept.

**Cause.** Our library, RE2/J, takes a common start out of neighbouring alternatives. From its behaviour, it thinks that `Y` and `[Yy]` are the same, and uses the first one for both. We have not read its source.

**Fix.** `RegexScreen` begins each later alternative with an optional character of its own, which no byte can match. No two alternatives then start alike.
Empty groups would do that too, but the library keeps room for every group's position.

**Test.** `ByteRegexTest.alternativesThatDifferInCaseMatchWhatTheJdkSaysTheyDo` compares thousands of random patterns with the JDK's answers.

**The first form of the fix** marked every pattern. A tester found that a scan with a plain list of 1,000 keys then took 8 s, where the library alone needs 0.15, and that 5,000 keys were refused.
Marks are now made only if the pattern has a class, the flag `i`, or alternatives in more than one group.

**Cost.** A long list of alternatives in such a pattern is that much slower, and is refused from about 5,000 on, as RE2/J refuses any such list that is not sorted. The limit on a pattern's size rose from 50,000 to 60,000 instructions, to make room for the marks.
