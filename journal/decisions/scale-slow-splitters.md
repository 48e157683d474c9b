# When every splitter is slow

**Problem.** An heir left a splitter after 3 s of silence or 10 s of "working", and after two such read the stretch
itself. That suits one bad splitter. If the network is full they are all slow, and each that is left adds to the load.

**How we saw it.** We ran this in a network namespace, and at the fault cut its loopback to 400 Mbit/s for 70 s with
`tc` (`htb`; packets under 1 KB were exempt):

    ./refloat drill rack-loss --seed 1 --shape small --unsplit --skew log_normal --warm-up 4s --observe 4s

The 818 MB of log cross the network nearly twice, which should take some 35 s beside the live load.

| heirs | splitters left, of 72 | log read | outcome |
|---|---|---|---|
| fixed limits | 72 | 3,415 MB | **not back in 68 s**; back at once when the limit was lifted |
| limits grow with what the other splitters take, by at most 10 s (`b4114da`) | 69 | 3,034 MB | **the same** |
| no such ceiling while any splitter gets further (`2f5b407`) | | | **not measured** |

One run each, with no write lost. Both came before the limit on hedged reads (`cf59a41`), which may have had a part. The
third run was stopped to free the machine, so the present rule is shown only in virtual time, by `InheritanceTest`.

## The rule that followed

It has since been replaced by [a simpler one](recovery-stragglers.md).

`SlowSplitterDetector` judges splitters against each other. The *usual* time is the median, over the others, of their last
fetch or of one still under way.

- One is left after 3 s of silence or 10 s of work, plus three times the usual. So among quick ones a lost splitter
  costs what it did.
- All are left when none has been heard for 13 s, or none has got further for 20 s. A "working" reply carries a count of
  bytes read, and its growth also counts as the heir's progress, which the coordinator watches.
- A lost splitter's stretches are shared among all the others, where the next used to get them all.
- An heir has at most 32 fetches under way for a log.

**The price.** If half or more of a log's splitters fall silent together, an heir waits about 13 s and not 3. If all of
them crawl while the heir's own path to storage is quick, it waits for them all the same.

## Wrong guesses

- That comparing splitters with each other made a count of progress needless. It needs a ceiling for the case that all
  are stuck, and any fixed ceiling is passed by a network that is slow enough: the second row.
- A first run at 800 Mbit/s took 7.8 s and read the log once, and seemed to clear the old code. Some 40% of its bytes had
  slipped past the limit, probably as oversized packets. We then held packets to 30 KB.
