# A first publication without `--tables` shows every table to those whose grant has a pattern

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, before any release had publications.

**Symptom.** A partner may read `atlas/release/*`. `CALL relaychain_publish('main', 'release/2')`, with `--tables` forgotten, gave that
partner every table at once. If the pattern is protected too, the branch cannot be deleted.

**Cause.** Both [guards](../publications.md#two-guards) look at what the branch already has. A new branch was taken to have no readers
yet, but a grant can be older than a branch: it has a pattern, or was given early, or has outlived a branch of that name.

**Fix.** Without `--tables`, a new branch is refused if any user may read it who may not read the source's ref. For a source that is
a hash, that user must read the whole database. The error names no user.

Demanding `--tables` for every new branch was weighed, and not built. It would leave no way to publish triggers and routines, and would
burden the clusters that have no partners. [It came later](publication-leaks-by-a-later-grant.md), with `--all`.

**Cost.** Such a call reads the cluster's users once. A caller who may create the branch learns that some grant covers the name.

**Test.** `TestANewBranchThatIsGrantedAlreadyGetsOnlyNamedTables` in `test/operations`.

The same test of bad input found that `--tables` was read as one line of CSV, so that names after a line break were left out without a
word. It is now split at commas, and so cannot name a table that has a comma in its name. `publishing.txt` has the case.
