# A `KILL QUERY` is lost while its statement is being parsed

- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of what the journal admits, at 49fb151c.

**How it showed.** A `DELETE` of 2 MB was listed as `Sleep` while it was parsed. A `KILL QUERY` succeeded, and the `DELETE` then ran.

**Cause.** A statement was listed only once it had been parsed.

**Fix.** It is listed on arrival, and does not run if it was killed meanwhile. The parse itself still runs to its end: it is bounded by
`max_allowed_packet`, and [a shutdown does not wait for it](q6-planning-outlasts-sigterm.md).

**Test.** `TestAKillReachesAStatementThatIsBeingParsed` in `internal/sql/server`.

**Cost.** None.
