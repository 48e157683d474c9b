# Tracing a recovery: edits before the command, and cores that stay warm

At [version 7](../runs/twentieth-at-version-7.md) the last shard was back after 1.2 to 1.6 s, and the drill's timeline gave only the first and the last of each step.
So we put some twenty trace points into a trial build, and ran `rack-loss --shape twentieth --log-mb 192` on an idle machine with 32 cores.

- A split that had ended 253 ms after the fault reached its last heir at 992 ms. Heirs now ask for their edits as soon as the suspect's log is sealed.
- The live load took 14 cores in the servers, and 9.5 once each was kept on one pair of cores. Large local clusters now do that.
