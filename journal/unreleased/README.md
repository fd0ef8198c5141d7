# Work that was never released

After `9cc68fa` came work on a datagram transport, archives and speed. A fault test failed on it, and its storms had 817 violations of
"available", so it was not released. Its tree is commit `1b4eab5`, which is in the history without its effect. Its mends of bugs were
taken again one at a time, and are in [the list of bugs](../bugs/README.md).

These entries are kept for what was tried and measured. **The paths that they describe are not in the product,** and the commits that
they name are not in the history.

- [Two hundred changes a second on one branch](a-busy-branch.md)
- [A copy is the packs](a-copy-is-the-packs.md)
- [A position is used once](a-position-is-used-once.md)
- [A relay that refills](a-relay-that-refills.md)
- [A slow leader, and a link that is cut](a-slow-leader.md)
- [Clogged links between voters](clogged-links.md)
- [Decisions in the log](decisions-in-the-log.md)
- [Faults on real machines, with datagrams](faults-on-real-machines-with-datagrams.md)
- [The fourth release beside `9cc68fa`](figures-of-the-fourth-release.md)
- [Rare operations in the storm](rare-operations-in-the-storm.md)
- [Short cuts for every size](short-cuts-for-every-size.md)
- [Short shipments ride in the Raft log](short-shipments.md)
- [Starved voters](starved-voters.md)
- [Reading the past by time](the-past-by-time.md)
- [What a command costs the state machine](what-a-command-costs.md)
