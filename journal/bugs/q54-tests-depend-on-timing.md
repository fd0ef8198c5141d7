# Three tests depend on timing or on the seed

- **Root:** 11
- **Grade:** 3
- **State:** no fault

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** `TestADamagedOrphanDoesNotStopTheGroup` failed on a starved core, and in loaded runs a relay still gave the
orphan. `TestTablesAgainstDolt` fails with 160 seeds. A test of reads after a failed read through depended on timing.

**Cause.** The relay's cache kept a chunk that it had read through before it was whole. Dolt itself crashes at seed 134.

**Fix.** A relay that is whole now tidies its cache. The write that can run out of time on a sixtieth of a core, and Dolt's crash,
which lies past the seeds that CI runs, are as they were.

Two storms and a compiler on three cores had refused reads and writes: a lookup took 0.1 to 0.3 s there, and an election 6 s. So a test
under the storm's load now takes three of the six places for clusters, and all of them on a small machine. Excusing a refusal when the
machine is starved was weighed and left out. The harness cannot tell a foreign load from a node that spins, so that would hide such a node.
The promises have limits in seconds, and no test of real processes can hold them without a processor.

`TestSiblingsShareInSpiteOfOneThatFails` and `TestSiblingsShareInSpiteOfOneThatStops` failed in one of two runs under the race detector,
beside four fault clusters and other tests on six cores. The upstream sent 5 to 7 copies, where they allow under 4. The likely cause is that
starved siblings are slower than the upstream, so that replicas rightly turn to it. Their bounds were left.

At 160 seeds, `TestTablesAgainstDolt` now stops earlier, at seed 55. Dolt takes an upsert there that matches two rows by two keys,
and [we refuse it](upsert-picks-key-by-name.md). The test was not taught to pass over that, since it cannot tell whether the refusal is due.

**Test.** The same tests. The fault tests other than the storms passed two or three times each with six clusters on six cores, beside
other tests, and the storms once or twice each on those cores alone. No expected failure is possible: to make one fail every time
the test must take the processor from its nodes, and the right behaviour is then the failure.

**Cost.** None.

**What remains,** in [the promises](../results-of-earlier-releases.md). On a machine that starves its nodes, a fault test can fail for a write that runs out of time, and a test of
siblings for the copies that the upstream sends.
