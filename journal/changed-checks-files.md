# The file service's changed checks, as an independent reviewer judged them

| check | what it was | what it is now | who was right |
|---|---|---|---|
| `LogWriterFaultsTest`, a silent rack | On three racks a writer left it with the catalog stopped | With the catalog stopped on four racks and five; on three with the catalog running | **It is weaker, and stays so.** On three racks either [a move needs a third party](bug-unused-spares-blocked-the-fence.md), or a fence needs every rack after a restart. The first costs availability only while a rack and the catalog are both down |
| `FileNodeTest`, a fetch with no good source | `UNAVAILABLE` | `DATA_LOSS` | The change. It is still one exact code, and the copy must still be untouched. The test of failed syncs has gained a case |
| `FaultyDisk` | Counted every write, sync and hanging call | Leaves out those to the node's probe, which still suffers every fault | The change. A probe's sync could otherwise pass for a copy's |
| chaos's `Damage` | Once under three file nodes had been sound, everything was taken to have two copies | Only if one of the nodes that took those writes is out or spoilt | The change. With one file node in each rack, as chaos has, it excuses less. With several it could excuse more |
| the simulation's excuse for slow fences | While repair was surveying | Only if a segment in under three racks is also in use | The change, which is stricter. The limits of 1 s and 3 s are the same |
| the simulation's seeds | At least four file nodes, of which one always retired | Also three, of which none can retire; two more kinds of fault | The change. The same seeds now draw other runs |
| `chain.pml` | A spare took nothing once it was sealed | Once it is revoked; and it has the claim, and repair's seal | The change. In the old model the two were one step, so no behaviour is left out |
| `DamagedFilesTest` | Inspected a folder that it had put together | Gives it a file `format` first | The change. Its assertions are the same |
| `DiagnosisTest`, `NamespaceTest` | | Follow signatures | The change |
| planted `copy-listed-before-fetch` and `old-catalog-disk-trusted` | | The same lines, among other neighbours | The change |
| `LateMountTest` and `IdentityTest`, a node that must end | Waited until it no longer answered | Also demand the exception that ends it | The reviewer's own change, which is stricter |

CI runs the file service's simulation on fixed seeds only, so an append that comes near its limit cannot fail CI by chance. Of 330 fresh seeds [one went over the limit](bug-writers-return-to-a-slow-disk.md), which was left as it is.
With the seeds' new runs, `copy-listed-before-fetch` and `old-file-disk-trusted` are still caught. The reviewer did not plant `old-catalog-disk-trusted`.
