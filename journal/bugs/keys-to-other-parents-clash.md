# Unnamed foreign keys from one column to different tables clash in a merge

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fix of [merge-refuses-unnamed-keys](merge-refuses-unnamed-keys.md). No release had it.

**How it showed.** Both sides dropped a key, and one added another on its column. Or each added one on the same column, to another parent. 49fb151c merged both.

**Cause.** Any two numbered keys on the same columns counted as one. And the number that the pairing had given a key was compared as if it were its own.

**Fix.** Such keys are one only if they have the same parent, or the same number on their own sides. A key whose action one side changed still clashes
with its drop under any number: its cascade would delete rows that the other side meant to keep.

**Test.** `TestUnnamedKeysMergeBesideRenamesAndKeysToOtherParents` in `internal/sql/server`, seen to fail without the fix.

**Cost.** None.
