# Of five voters, a big commit is refused if the first to have it also has a narrow link to the leader

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes.

**How it showed.** All four others had the 8 MiB within 3 s, and two had wide links to the leader. The write got error 1297 after 39 s.

**Cause.** [The first fix](narrow-link-to-leader-refuses-big-commit.md) named only the first taker, which is the maker's nearest and so
the likeliest to share its link.

**Fix.** All voters in direct reach take turns.

**Test.** Only the script on real processes has five voters. A Go test with five was taken back. Once, under the race detector, its commit
landed, but a voter then lagged too long to answer a read. That was not traced, and may be [a known issue.](voter-lags-in-storm-at-size.md)

**Cost.** A turn is spent on each poor donor.
