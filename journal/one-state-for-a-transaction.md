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
