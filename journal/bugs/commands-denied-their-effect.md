# Two commands said that they had changed nothing

Status: fixed.

**How it showed.** An owner ran `backup schedule restore` on a place that also had another team's table. It was told `permission_denied` with the effect `none`, and its own table was restored meanwhile.
A `snapshot export` whose caller was paused said `none` too, and left parts that made the next try fail.

**Cause.** A command takes the effect of the request that failed, and these two make several.

**Fix.** A restore that is refused is one line of the result, and the others are awaited. An export's effect is `unknown` once it has its clone.

**Also.** `limit pause 'team-*'` or `limit pause CN=team-a` said "Done" and stopped nobody. It and `limit set` now say so if `top` has not seen the name. Against an older coordinator, `top`, `limit list` and `access status` failed as `internal` with "Method not found", and now ask for the upgrade.

**Test.** In `GrantsTest`, `StoreCommandsTest` and `RefloatExceptionTest`. Each failure was first seen on real processes.
