# A served backup refuses `AS OF` its own moment

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of backups, at 49fb151c.

**How it showed.** `AS OF` the time that was given to `seed --at` got error 1297 or 1049, at `serve --backup` and after a restore.

**Cause.** The backup knew neither the time of its last entry, nor that none followed until then.

**Fix.** It [notes both](as-of-answers-for-lost-time.md).

**Test.** `TestATimeInTheStretchThatARestoreLostIsRefused` in `test/operations`, seen to fail without the fix.

**Cost.** None.
