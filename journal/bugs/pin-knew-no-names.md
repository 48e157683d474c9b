# Work went on in a new family of the same name, or was refused an added one

Id: CL3 (N13), CL10, CL13, DA11. Status: fixed.

Found by: an independent test of the Java client at `67bf8071`, and one of data (DA11).

**How it showed.** A batch that the old family had answered wrote a late change into the new one (CL3). A pinned handle went on in the namesake of a family that was added after its first answer (CL13, DA11).
Once any family was dropped, it was refused every added one (CL10).

**Cause.** A pin was two numbers from its first answer: the highest id and the count. They say nothing of later families, and requests that left before that answer had none.

**Fix.** A server whose families are newer than a request's token refuses it with their names and ids. The pin compares them with those that it knew, and sends the names that have gone with each later request.
New work begins with the latest families that its client has heard of, or is refused once if there are none. So no request is served without a token.
Until its first answer that is only a guess, which news replaces. If the news lacks a family, it does so only once no request with the guess is on its way.

**Options.** To send a batch's first change alone costs every batch a round trip, and makes all its rows wait for that one's shard. Ids for each named family in each change would add to every write, and the client would have to find the names in filters too.

**Tests.** In the simulation's `NamesakeTest`, from `aFamilyThatWasOnlyAdded…` on. All failed without the fix, but for `workThatBeginsAfter…`, which guards against a stale guess.

**Cost.** A client's first batch to a table is sent twice, and so is its first after each change of the families. The fix needs cluster version 9.
