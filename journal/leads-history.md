# Leads on transactions, merges and history

Each was tried on the real program at d7880a28, in a model-run test.

| Lead | What was run | Outcome |
|---|---|---|
| Two racing writes under a unique prefix both commit | An emoji or a ligature against U+FFFF, and texts that differ by an accent; also at 49fb151c | No. The later `COMMIT` gets 1235 or 1213, and one row is stored. The checker took any answer but 1213 for a commit |
| A killed `GET_LOCK` holds its lock; racing `CREATE ... LIKE` and `DROP FOREIGN KEY` | Only their tests | Fixed before: [lock](bugs/killed-get-lock-keeps-lock.md), [copy](bugs/racing-copy-uses-old-schema.md), [drop](bugs/racing-drops-of-a-foreign-key-both-succeed.md) |
| Merges differ from a model when columns reuse names | 600 seeds, of which 19 differed | The model lacked two rules of the manual: a winner's edit goes into a column that was added again, and columns of one name that both sides added are one. With those, 15 agree. Three more are that second rule across a pick or an earlier merge. In the last, one side moved a column to where the other added it again |
| Repeated migrations through `tmp` lose a value | Three in a row, and a merge of a new row | All values arrive |
| A picked `UPDATE` of `tmp` lands in the other side's `tmp`, since renamed | That pick | It does. Columns that both sides added under one name are one, and a value follows its column |
| `MODIFY` under a virtual column changes values unseen | `DOUBLE` to `DOUBLE(8,2)`, and `dolt_diff` | The row is listed: [fixed before](bugs/feed-misses-new-places.md) |
| `dolt_log` gives dates in UTC | A session at +05:00 | It gives the session's |
| A revision with 400,000 `~0` does not finish | That, and 20 million under a time limit | 20 ms; the other is interrupted |
| Names of savepoints are unbounded | Read, and not run | They count against the memory limit |
| The same migration on both sides does not merge; `undo --by` misses squashes | Both | They work, but for [a squash that only an archive can show](bugs/undo-by-archive-misses-squash.md) |
| A pick of a `DROP` after `revert -m` is refused | Three such histories | [A bug](bugs/revert-with-message-makes-new-column.md) |
| A `SERIALIZABLE` statement that reads `dolt_branches` gets 1213 | 135 short reads and writes on three voters, beside a bot at up to full speed | None failed. [A long write](bugs/watched-branch-list-stalls-writers.md) does, if branches move during each run |
| A lone `FLUSH TABLES WITH READ LOCK` gets 1213 at `UNLOCK TABLES` | One session writes meanwhile, and another reads | It does, where 49fb151c was silent. A script that locks for other processes' dumps sends the same, and [its dump would be torn](bugs/parallel-dump-still-torn.md) |
| Writers of one branch stall | Three loads beside up to 48 busy loops | [Not repeated](bugs/q37-writers-stalled.md) |
| A push is refused for a row that Dolt's own check took | About 75 checks and rows | 13 are, such as 0.1 in a `FLOAT` under `f <= 0.1`. The check is false of them here, so [the refusal](bugs/pushed-rows-skip-checks.md) stays |
