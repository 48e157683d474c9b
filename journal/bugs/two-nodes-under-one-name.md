# Two nodes could run under one name

Id: K39 (the nodes' half). Status: fixed.

Found by: a review, by reading.

## How it showed

It was known from reading, and the two tests below reproduce it. A catalog member that was given another's `advertise`, as when `refloat.toml` is copied unchanged, joined the group.
Two processes then voted as one member, which can elect two leaders in one term. And a second file node with the name of a running one took over its place in the catalog at every other heartbeat,
so that its empty disk was asked for the first one's copies.

## The cause

Nobody checked who was answering.

## The fix

A member's answer to the census at a start now says which address it takes for its own. An answer under the wrong name counts as none. A member that hears its own name from another address does not join, and says why.

The catalog refuses a file node's heartbeat while another process of that name is heard at another address. That node logs a warning, and is not ready.

`FolderIdentityTest.aCatalogMemberThatAdvertisesAnothersAddressIsKeptOut` and `aSecondFileNodeIsRefusedTheNameOfOneThatRuns` failed without the fix.

## What it cost

Two new fields in the protocol. A file node that is restarted at once under a *new address* waits until its old self is overdue, which takes under a second.
While a misconfigured member runs, the member whose name it has taken cannot rejoin after a restart either.

## What is left

K39 has a second half, about [a coordinator that is pointed at the wrong storage](coordinator-on-the-wrong-storage.md).

## Attempts to break it

An independent reviewer read the file nodes' part against restarts, a new leader and a dead disk, and found nothing. The check guards only the heartbeat: if the first node falls silent, the second takes its place, like a node with a new disk.
