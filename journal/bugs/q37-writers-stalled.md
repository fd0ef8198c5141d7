# Writers of one branch stalled twice on an overloaded machine

- **Root:** 5
- **Grade:** 3
- **State:** not repeated

**Found by** two runs of a benchmark on trial builds, before 9cc68fa.

**How it showed.** 32 writers did not finish in 40 s, and six with 100 `dolt_commit`s each took 70 s.

**Cause.** Unknown. Two stalls of that kind have been mended since: `copy-from-busy-branch-blocks-writers` and
`lock-on-busy-branch-starves-commit`.

**Fix.** None. On three voters and a shared machine, 32 writers made 3,200 writes in 3.2 s, and six made 600 named
commits in 2.4 s. No statement took over 0.14 s. At d7880a28, five nodes shared three cores with up to 48 busy loops. The same loads, and 32
writers of one row, then took at most 3.2 s each. No statement took over 0.21 s, and none failed or was lost.

**Test.** None, as it did not repeat.

**Cost.** None.
