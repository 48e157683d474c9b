# The README's example printed the network's debugging log

Id: O10. Status: fixed.

Found by: a tester of the clients, with real processes.

**How it showed.** `./dev java examples/Hello.java` buried its output under Netty's DEBUG lines.

**Cause.** It runs on the command's jars, which include Logback. The command sets the level itself. For any other program Logback had no configuration, and then prints everything.

**Fix.** The command's jar makes WARN the default (`QuietDefault`). A program's own `logback.xml` still decides.

**Test.** `StoreCommandsTest.theExampleInTheReadmeRuns` now also demands that, and failed without the fix.

**Cost.** None.
