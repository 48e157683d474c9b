# Names that a stranger would search for

## The problem

A review of the design found that the classes spoke a private language (`Vigil`, `Sieve`, `Bequest`), that 50 names were used twice or more, and that 20 modules lay side by side.
An engineer who knew HBase or RocksDB could not find the memtable or the write-ahead log by searching.

## Options

| option | verdict |
|---|---|
| Rename each area when it is next rewritten | Every rename would collide with the other open branches, and both vocabularies would live on for long |
| Add a glossary | It explains the words, but a search still finds nothing |
| **Rename all classes by a script, in one commit, before any branch opens** | Taken. It renamed 265 classes and 12 packages, and remade the 36 planted bugs, in 32 s |

Members and comments were left to whoever next works in a file, so many still have the old words. Older pages of this journal have them too. Names on the wire or on disk never change.

## Did it change anything?

A simulation's digest covers its whole history, so a changed order of events shows. These were the same before and after the rename, as was every other field of the results:

| `drill simulation --seed 7001` | acknowledged writes | faults | digest |
|---|---|---|---|
| `--seeds 4` | 19,102 | 87 | `1e842cb1e230a927` |
| `--file-service --seeds 2` | 16,929 | 30 | `8dcdf9074567795b` |

The plan was to commit a fixture of the old release's data first. It was written afterwards, but by an untouched build of `eca08f7b`, and it landed before any change of a format.

## Known bugs name their failure

`@KnownBug` took any exception for its bug, so a redesign that merely broke one of its 56 tests would have gone unseen. We ran them, and put a part of each failure's message in its mark.
Naming the exception's class would have told little, since the simulation wraps every failure in an `AssertionError`.
Some marks are still weak, because their assertion says only "to be true but was false". They tell a failed assertion from a crash or a timeout, but not from another such assertion in the same test.

The stricter mark found one thing at once: a test of K27 failed in either of two ways, by a race in the test.
