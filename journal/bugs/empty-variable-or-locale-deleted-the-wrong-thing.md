# After an empty variable, or in another locale, a command deleted the wrong thing

Id: OP4, OP5, OP6. Status: fixed.

Found by: an independent test of the operator's tools at `67bf8071`.

| id | how it showed | cause | fix |
|---|---|---|---|
| OP4 | Under Latin-1, a key that `scan` had printed named another row, so `delete-range` deleted rows outside its range | Output was always UTF-8, but the launcher chose UTF-8 for arguments only in place of ASCII | It does so in place of any other encoding. U+FFFD, which no argument may have, is now printed as `\xNN` |
| OP5 | `truncate --token ""` ran twice | The empty text stood for no token | `withToken` refuses it, for programs too |
| OP6 | `--cluster ""` dropped a table in the working folder's cluster | The empty text stood for `.refloat` | It names no cluster, and nor does an empty `REFLOAT_CLUSTER`. One converter refuses every empty path |

**Option.** To refuse an empty `REFLOAT_CLUSTER` as it is read would also stop `run`, `certs` and `backup list`, which ask it only for credentials. So it fails where a cluster is needed.

**Tests.** `LauncherTest`, `StoreCommandsTest.anEmptyVariableIsRefused…` and `EscapesTest.theReplacementCharacter…` failed without the fixes. The launcher's test has `locale` report Latin-1, since few machines have such a locale installed.

**Cost.** Text that is typed in Latin-1 is now refused, with the advice to use UTF-8. So is a path with such a name.
