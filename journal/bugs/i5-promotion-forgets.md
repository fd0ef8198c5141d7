# A promotion lets forgotten keys and revoked tokens in again, and ends mirrors

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** A replica was forgotten and a mirror ran. After a relay was promoted, the replica served again and
the mirror had ended without a word.

**Cause.** Both were kept in the voters' notes, which no follower has.

**Fix.** They are refs of `/cluster`. The first decision moves what the notes of 9cc68fa held. See [the
design](../decisions-in-the-log.md).

**Test.** `TestDecisionsOutlastTheLossOfAllPrimaries` in `test/operations/decisions_test.go`. It fails on the program of
9cc68fa. `TestWhatAnEarlierReleaseKeptInTheNotesMovesIntoTheLog` in `internal/primary` covers the migration.

**Cost.** A new kind of Raft command, and version 2 of the group's note. Each decision takes a position in the log, and
is refused while a voter of 9cc68fa is in the group.
