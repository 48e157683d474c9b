# Two seeds of the store's simulation had wrong times

Ids: SD4, SD5. Status: open.

Found by: the developers, in [1,000 fresh seeds](../runs/closing-runs-at-version-10.md) with the product of `99824313`.

| id | seed | run | how it showed |
|---|---|---|---|
| SD4 | 820191 | stopped clocks | A cell was gone 6,558 ms early |
| SD5 | 820715 | wide | A picked timestamp was 131 ms further behind than the 5 s that are allowed |

Neither has been traced. That build lacked [the fixes of SD2 and SD3](one-leap-was-believed.md).
Both seeds pass at `1cfbe20b`, but that shows nothing, since any change gives a seed another schedule. So there is no expected failure yet. Both repeat at `99824313`. With those fixes laid over it, SD4 passes and SD5 still fails.
