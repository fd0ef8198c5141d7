# A mistake on a scratch branch stops main from generating keys for good

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** After the largest key was inserted and rolled back, or its branch deleted, every insert got 1467.

**Cause.** The high value stayed in the node's supply, and a draw that was bound to fail still moved the shared counter
and its ceiling.

**Fix.** Such a draw leaves no trace, and a very high value from elsewhere is looked for again before it counts. If the
counter did leap, the log has the range that it passed over. Once it is used up and no branch has a value beyond that
range, it goes back there. A command to reset it was the alternative, but would give values again that were generated
before.

**Test.** Three cases at the end of `internal/sql/server/testdata/counters.txt`. They were not run without the fix; the
first steps fail on 9cc68fa.

**Cost.** Two more properties for a counter that has leapt: the range that it passed over, and the values beyond it,
which are spent and never generated again. Each reservation reads the second after a read barrier.

**Tries that failed.** At first the counter only went back, and could then generate the values beyond the leap again.
