# A replica that starts late in a shared first copy takes a copy of its own

- **Grade:** 3
- **State:** open

**Found by** reading, when [a copy was cut into volumes](../a-copy-in-volumes.md#left).

**How it shows.** Eight replicas share a copy of about 40 volumes, and a ninth starts at the tenth. The upstream sends 1.88 times the packed chunks, where the missed
volumes would add under a quarter.

**Cause.** A copy goes oldest first, and its upstream keeps eight volumes. A node that needs an earlier one gets another copy, and never joins the first.

**Fix.** None yet. The late one would have to take the first volumes from a sibling's store, or keep the later ones aside until it has those.

**Test.** `TestAReplicaThatStartsLateJoinsTheSharedCopy` in `internal/replication/transfer` has the expected failure. It does not cover a disk that fills.
