# Keys of progress broke Node's scans

Id: GW2. Status: fixed.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** With Chinese or Cyrillic keys, a filtered scan from Node's client failed, or skipped rows when it was resumed.

**Cause.** The gateway reported where an empty page began, which may be inside a character. The client decodes that to U+FFFD, which sorts above nearly all text.

**Fix.** A position that is not valid UTF-8 is replaced by the key of the first row that the page passed, or left out if there is none. Cutting it back to valid text would have left scans of binary keys with no progress to show.

**Test.** `LibraryQuirksTest.amongKeysOfTextEveryKeyOfProgressIsText`, seen to fail.

**Cost.** One more small read for each such page.
