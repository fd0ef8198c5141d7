# `dolt rebase` and a forced push lose the rows of a named commit that db34dfc made

- **Grade:** 1
- **State:** open

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** Under db34dfc, an autocommitted `INSERT`, and then a transaction with another and `dolt_commit('-Am', ...)`.
After an upgrade to 49fb151c, Dolt 2.3.0 rebased the branch in a clone, and the forced push removed the second row.

**Cause.** Such a commit has two parents and edits of its own, and Dolt's rebase leaves it out. [The earlier
fix](rebase-drops-owning-commits-edits.md) changed only new commits.

**Fix.** A push is refused (`pushcheck/rebases.go`) if it drops such a commit, brings a copy of any commit that it drops, and
has a row, cell, column, index or check as it was before those edits, where the branch had not. A copy is known by its author
and date, which a rebase keeps, so a reset still passes. The error gives the command that puts the edits back. With the real
Dolt the push was refused, and passed after those statements.

**Test.** `TestARebaseThatLeftOutTheEditsOfAnOwningCommitIsRefused` in `internal/sql/server`, for ten kinds of edit. Each was
seen to fail.

**Cost.** A forced push reads the commits that it drops. The check goes by names, so it misses edits in a table that was renamed
afterwards. It also misses a commit that changed only a foreign key, a comment or the text of a default, and a rebase that keeps
no commit at all, which has the bytes of a reset.
