# Fixes that are written and not merged

None of these has passed CI. Apply one with `git apply --3way`, finish it, and delete it here.

| patch | for | state |
|---|---|---|
| [known](known.patch) | Expected failures for about 35 open bugs | Not known to have run |

## Leads to lost data, none reproduced

- A given deadline may run late if all machines are suspended, with no takeover.
