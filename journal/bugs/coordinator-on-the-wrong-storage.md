# A coordinator on the wrong storage misled new clients

Id: K39 (the coordinator's half). Status: fixed, but for [a client that is not given the cluster's id](#why-plain-addresses-cannot-tell).

Found by: a review, by reading.

Votes cured it unless the stray has servers of its own *and* none of the right coordinators answers. For that, [addresses and machines now name their cluster](#naming-the-cluster-by-default).

## What a user saw

If a coordinator *and a server* were started with another cluster's storage, as by one wrong file on their machine, and no other coordinator in a *new* client's list answers within a second, that client uses the other cluster without an error.
So does one whose list is mostly of such coordinators. Give each coordinator the `--cluster-id` that `status` shows: it then refuses to start on any other storage.
Keep that id apart from the storage's address, as on the command line. If both are in one file, and the whole file is another cluster's, they agree.

## How it showed

A coordinator has no disk, so it belongs to whichever cluster its storage does. A new client believed the first coordinator that said it was active. In `StrangersTest` a stray one ran beside a sound cluster, and a new client
was told that there were no tables. With tables of the same name it would have read and written the other cluster's.

## The fix

Standbys now name their cluster too. A new client asks its whole list at once (`ClusterChoice`). It takes a cluster that most of the list names, or else one that nobody disputes, once all have answered or a second has passed.
Otherwise its calls fail at their deadline, with an error that says which coordinator named which cluster. A server does not wait, since its storage has told it its cluster.

Three cases of `StrangersTest` failed without the fix.

A tester broke it with real processes. Coordinators that restart while their catalog is down name no cluster, and one stray then outvoted two of them. A client now waits while those that are still starting outnumber the votes:
`StrangersTest.norWhileMostOfItsCoordinatorsAreStillWaitingForTheirStorage`. That also [kept new clients out of a sound cluster](starting-standbys-keep-new-clients-out.md), so now only those count against it that wait for another storage. They win a tie.

A server's list of coordinators is a second opinion, since a server reports only to a coordinator of its own storage. So without a majority, a new client now believes a coordinator only once some server has reported to it.
`StrangersTest.norWhenTheStrayAloneAnswers` and `aStrayWithServersDoesNotOutvoteThoseThatWaitForAnotherStorage` fail without these.

## What it cost

- A new client's first call waits a second if half of its coordinators or more are *silent*. One that is down and refuses the connection costs nothing.
- With two coordinators of which one is a stray, new clients are refused, also where the stray was a harmless standby. A client that has seen the dispute stays refused until the stray answers for the right cluster, or it is made anew.
- While half of the coordinators or more are down, and no server has reported to the active one since its process began, new clients are refused with an error that says so. No shard serves then, but `table list` used to work. `status` still does, and so does a list of that one address.
- With two coordinators, new clients are refused while one of them waits for a storage that is not the other's.

## Why plain addresses cannot tell

Take a client that is given the addresses a and b. In one history a is down and b is its sound standby, which has taken over. In the other a is down and b was started on the wrong storage, with a server beside it. The client sees the same, and in the first it must be served.
Nor can b tell: the address of its storage is all that it was given. Calls from another cluster's servers prove nothing to it either, or one stray server could stop a sound coordinator.
A note of its cluster on b's own disk would catch a file that is changed later, but not a first start or a new machine, where b has no note in either history.
Nor does it help if the storage remembers its coordinators: a coordinator may be replaced by one at a new address, and in the second history b looks like that.
A client could refuse until most of its list has answered, but then one dead coordinator of two would keep every new client out, until a human came.
Somebody must name the cluster a second time, which is what `--cluster-id` does.

## Naming the cluster by default

That argument was taken to mean that there is no cure. It shows only that somebody must name the cluster, and the client can.

- An address is `ID@HOST:PORT,...` (`ClusterAddress`), and `cluster up` and `machine up` print it so. An option of its own was tried first, but nobody would set it, while an address is copied whole.
- A machine notes the first cluster that its nodes find, in the file `cluster-id`. The nodes write it, since `machine up` returns before a new cluster has an id.
- `--cluster-id` used to wait for the storage before the node listened. As a default, that would have ended "machines start in any order". A node now waits 3 s, and then starts with its network bound to the id, so that another cluster's catalog refuses it. On HDFS it still waits.

What remains is the argument above: a client with plain addresses, or a machine at its very first start, trusts what it finds.

Tests: `StrangersTest`, `MachineCommandsTest.aMachineRemembersItsClusterAndRefusesAnotherAtTheSameAddresses`, `StoreCommandsTest.theAddressThatIsPrintedNamesTheClusterAndNoOtherIdReachesIt`.
