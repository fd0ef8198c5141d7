# A mirror deletes or overwrites the database's own default branch without `--yes`

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of mirrors, at feee727.

**How it showed.** A copied database got a branch of its own, with a confirmed row, as its default. `mirror --follow` and the
`mirrors` setting then began without a question. The branch was deleted when another default was chosen, and forced when Dolt got
a branch of that name.

**Cause.** The delete of a default branch is withheld, and only the changes that were not withheld were searched for losses. But a
lasting mirror makes that change later, when nothing asks any more.

**Fix.** For a lasting mirror, a withheld delete is judged like one that is made now. The search for a restored source had the same
fault, and missed a restore that had lost nothing but the default branch. A single copy never makes the delete, and needs no consent.

**Test.** `TestADefaultBranchThatTheSourceLacksIsALossToALastingMirror` and
`TestARestoreThatLostOnlyTheDefaultBranchPausesTheMirror` in `internal/dolt/mirror/restores_test.go`, seen to fail without the fix.
The script that showed it passes.

**Cost.** None.
