# Three tests depend on timing or on the seed

- **Root:** 11
- **Grade:** 3
- **State:** partly fixed

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** `TestADamagedOrphanDoesNotStopTheGroup` failed on a starved core, and in loaded runs a relay still gave the
orphan. `TestTablesAgainstDolt` fails with 160 seeds. A test of reads after a failed read through depended on timing.

**Cause.** The relay's cache kept a chunk that it had read through before it was whole. Dolt itself crashes at seed 134.

**Fix.** A relay that is whole now tidies its cache. The write that can run out of time on a sixtieth of a core, and Dolt's crash,
which lies past the seeds that CI runs, are as they were.

**Test.** The same tests.

**Cost.** None.

**Known issue.** On a machine that starves its nodes, a fault test can fail for a write that runs out of time.
