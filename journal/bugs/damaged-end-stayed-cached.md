# A shard stayed offline after its damaged file had been mended

Id: PC21. Status: fixed.

Found by: `OperationsInTroubleTest`, in virtual time. It has not been shown on real processes, where storage checks what it returns.

**How it showed.** A file was garbled, and then mended. Its shard was still offline a minute later, in 27 of the table's cells.

**Cause.** The last 16 KB of a file are cached before anything in them is checked. Every server had tried to open the shard, and so kept reading its own bad copy.

**Fix.** An opening that meets corrupt data drops the cached ends of the shard's files.

**Test.** Those cells, which failed before. An earlier form of them deleted the file and wrote it again, which was no cure, since the new file had another locator.

**Cost.** A shard that cannot open reads those ends again with each try.
