# Slow readers hold up a fast client's scan

Id: BC5. Status: open.

Found by: an independent test of CN9's fix at `279dffef`, on real processes.

**How it shows.** On a server of 512 MB, twelve clients kept reading a value of 10 MB at 3 Mbit/s. A fast client's scan of 20,000 small rows in another table took 61 s, against 7 s beside fast readers. It did not fail. Before that fix it took 28 s, but all of the slow reads failed.

**Cause.** By reading, slow replies may hold all of the memory for reads of over about 100 KB, and each page of a scan waits for one of them to end. No fix has been tried.

**Test.** `UnreadRepliesTest.slowReadersDoNotHoldUpAReadOfOnePage` is the expected failure. A read of 1 MB waits for 27 s there.
