# Changed checks: the network and security

An independent reviewer compared each check that these fixes changed with what it was before.

| check | what it was | what it is now | who was right |
|---|---|---|---|
| `FailoverCaseTest` | two names chose 5 cases | they choose 7 | The change. `most-servers` has two new cases, the count is still exact, and no case was removed |
| `ConnectionLimitTest` | calls sent nothing | they send an empty message, and the port has a limit on unread bytes | The change. Every old assertion stands, and there is one more test |
| `IntakeTest` | | a helper takes the caller as an argument | As strict, with two more tests |
| `drill hostile`, buffers | as much as the heap | the lesser of the heap and 600 MB | The change. It is never more than before |
| `drill hostile`, the largest changes | 10 MB or 16 MB, drawn | always 16 MB, which includes a value of 10 MB | The change. It is heavier, but old seeds draw other attacks |
| `drill hostile`, evictions | counted | any fails the drill | The change. It is stricter |
| the process of `drill` and `bench` | 4 GB of buffers | the same, while nodes have 600 MB | No weaker. The nodes that it starts get the shipped options. But no drill shows that a *client* lives within 600 MB |
| chaos and the simulation | | one more kind of fault | No fault was removed and no limit eased. Old seeds draw other faults, so they no longer replay their old runs |
