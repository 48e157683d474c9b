# Some regular expressions matched the wrong rows

Id: G3. Status: fixed.

Found by: a tester of the clients and connectors, with real processes.

**How it showed.** Through a gateway, the filter `Y|[Yy]es` missed `yes`, and `[Ee]rror|E[0-9]+` passed `e42`. A `CheckAndMutateRow` with the second deleted a row that it should have kept.

**Cause.** Our library, RE2/J, takes a common start out of neighbouring alternatives. From its behaviour, it thinks that `Y` and `[Yy]` are the same, and uses the first one for both. We have not read its source.

**Fix.** `RegexScreen` begins each later alternative with an optional character of its own, which no byte can match. No two alternatives then start alike.
Empty groups would do that too, but the library keeps room for every group's position.

**Test.** `ByteRegexTest.alternativesThatDifferInCaseMatchWhatTheJdkSaysTheyDo` compares thousands of random patterns with the JDK's answers.

**Cost.** Each alternative takes two more instructions, and a long list of alternatives no longer shares its common starts, so it matches more slowly. That was not measured.
The limit on a pattern's size rose from 50,000 to 60,000 instructions, so that a list of 4,000 keys still fits. A list of over 12,000 single characters no longer does.
