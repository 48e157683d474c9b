# Two members of the catalog swap addresses

Id: F43. Status: not reproduced.

Found by: a tester of the operator's tools, as a lead. The runs for [O12](connection-outlived-its-name.md) had left the catalog out.

**If members go by names,** and the names follow them, a caller may reach the wrong member for a while. That one [refuses votes and entries that are meant for another](member-replaced-under-another-name.md), and a census does not count its answer.
O12's fix then ends the connection. A starting member that reaches itself tries again. This is by reading: it was not run with a name service.

**If members go by IP addresses,** each comes back with the other's disk, since a disk does not say whose it is. That is safe because [no member trusts its disk](../decisions/catalog-old-disks.md): each first catches up with the others, and gives up its vote in the present term.
`OldDiskTest.aChangeSurvivesWhenAMemberThatHasItSwapsDisksWithOneThatMissedIt` swaps two disks of three, and then stops the third member. It passed with no change to the catalog.
