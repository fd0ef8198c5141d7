# Keys repeat if two branches create a table of one name at once

- **Grade:** 2
- **State:** open

**Found by** a review of the counters, and then shown by a test.

**How it shows.** While `CREATE TABLE ... SELECT` generates keys on one branch, another branch creates a table of that name, which no branch has yet. Both get the key 1.

**Cause.** A new table's count starts again unless a branch has the table. The first statement has drawn, but not committed, so the second drops its counter.

**What was tried.** Nothing was built. The voters would have to know of each open transaction that has drawn, on any node.

**Test.** `TestATableThatIsCreatedFromAQueryKeepsItsCounterBesideANamesake`, an expected failure.
