# A client always learns that its transaction is gone

Only error 1213 tells a MySQL client that its transaction was rolled back. After any other it may go on, and the rest of
its work would then be committed alone. `Session.settle` gives a statement's error its final form, decides from that
whether the transaction lives, and leaves a `lostTransaction` if it died with another number.

| Option | Verdict |
|---|---|
| Keep the transaction alive after the error | Taken where it is safe: a stopped read under `READ COMMITTED`, and a panic in a query |
| Keep it open after a failed `COMMIT`, so that a second one saves it | No. Go's `database/sql` returns the connection to its pool without a `ROLLBACK`, and the next user's `BEGIN` would commit work that was reported as failed |
| Give 1213 for every loss | Taken for a change of grants. No for the rest: a client would retry a commit that is too large, or denied, for ever |
| Refuse every statement until `ROLLBACK`, as PostgreSQL does | Taken when the failed statement was not `COMMIT` |
| The same after a failed `COMMIT` | No, since it would spoil a pooled connection. Only a second commit is refused, until another transaction begins |
| The same after 1213 | No. MySQL lets a client start again without `ROLLBACK` |

A driver may swallow the error of a prepare and send the statement as text. So preparing never moves the transaction,
and leaves the report of a loss to the statement that runs.

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

These statements end a transaction, as they do in MySQL.

| Statement | Effect |
|---|---|
| `COMMIT`, `ROLLBACK` | `AND CHAIN` starts the next transaction with the same level and access. `RELEASE` closes the connection. `completion_type` gives the default |
| DDL, `TRUNCATE`, `ANALYZE TABLE`, `FLUSH TABLES`, the procedures that change refs | They commit the open transaction, and are then one of their own |
| `START TRANSACTION`, `LOCK TABLES` | They commit the open transaction, and end table locks |
| `UNLOCK TABLES` | It commits the open transaction if tables are locked |
| `SET autocommit = 1` | It commits the open transaction if `autocommit` was 0 |
| `SET TRANSACTION ...`, `SET @@transaction_isolation`, `SET @@transaction_read_only` | They hold for the next transaction only. An autocommit statement that fails, or uses no table, does not count. With `SESSION` they last |

If a statement fails after it has committed earlier writes, its error is 1180, with the cause in the message.

Otherwise a failed statement leaves its transaction open, except in these cases:

| What happens | Error | Afterwards |
|---|---|---|
| A clash at `COMMIT` or `dolt_commit`, the maximum age, or a change of the user's grants | 1213 | The next statement begins anew |
| A clash at another statement that commits, such as DDL, or under `READ COMMITTED` | 1213 | With `autocommit` on, writes get 1213 until `ROLLBACK` or `BEGIN`, so that no clean-up is committed |
| `COMMIT` fails for another reason | its own, with "rolled back" | A second `COMMIT` gets 1213. Other statements begin anew |
| Another statement that commits fails to do so, or one that is no query gets 1815 | its own, with "rolled back" | Every statement gets 1213, until `ROLLBACK`, or until a `COMMIT` or `BEGIN` has got it |

Preparing a statement neither begins a transaction, nor moves or ends one. `USE` and `SHOW` begin none.

Under `READ COMMITTED` a clash shows at the next statement, as error 1213, and rolls the transaction back. Whenever the
branch has moved, a statement first applies the transaction's edits to the new head. So for a long transaction with many
edits on a busy branch, choose `REPEATABLE READ`.
