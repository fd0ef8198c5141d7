# `dolt rebase` and a forced push lose the rows of a named commit that db34dfc made

- **Grade:** 1
- **State:** fixed

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** Under db34dfc, an autocommitted `INSERT`, and then a transaction with another and `dolt_commit('-Am', ...)`. After an
upgrade to 49fb151c, Dolt 2.3.0 rebased the branch in a clone, and the forced push removed the second row.

**Cause.** Such a commit has two parents and edits of its own, and Dolt's rebase leaves it out. [The earlier
fix](rebase-drops-owning-commits-edits.md) changed only new commits.

**Fix.** A push is refused (`pushcheck/rebases.go`) if it drops such a commit, may be a rebase, and has a row, a cell or any part of a
definition as it was before those edits, where the branch had not. Tables and columns are followed through later renames by their tags.
Where a later key or type spells rows otherwise, any edit of that kind counts. A push may be a rebase if it brings a copy of a commit that
it drops, known by its author and date, or if its target is no ancestor and already has every other dropped edit. The error gives the
command that puts the edits back. With the real Dolt the push was refused, and passed after those statements.

**Test.** `internal/sql/server/pushedrebases_test.go`, for 26 kinds of edit and of what followed it. All but one were seen to fail.

**Cost.** A forced push reads the commits that it drops. A reset that gives up nothing but the edits of such a commit, to a commit that is
not its ancestor, must be made with `dolt_reset` in SQL.

**Weighed, or tried and failed.** The first check went by names, and knew only some parts of a definition. It missed renamed tables, foreign
keys, comments, defaults, and a rebase that keeps no commit.
