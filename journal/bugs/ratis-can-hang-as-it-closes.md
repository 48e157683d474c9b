# A member of the catalog can hang as Ratis closes

Ids: AM7. Status: open.

Found by: a reading of Ratis 3.3.0 against the code at `4aec7cd4`.

## How it showed

It has not been seen. By reading, the member would neither rejoin nor answer another's census, and its process would live on.

## Cause

`RaftMember.stopRatis` runs after each failure of the disk and whenever a member has fallen behind. It waits for Ratis to close, with no limit, and holds `handover` meanwhile. Two narrow races in that close were fixed after 3.3.1, as RATIS-2719 and RATIS-2731.

## A cure, not yet tried

End the process if a close takes over 30 s, or take a Ratis that has both fixes.

Test: none yet.
