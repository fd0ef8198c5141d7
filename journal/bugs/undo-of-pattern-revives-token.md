# `forget --undo '*'` brings revoked tokens back

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, as a lead, at 34803198.

**How it showed.** A token was revoked, and a replica was forgotten. After `forget --undo '*'` for the replica, the token admitted new ones.

**Cause.** Revoked tokens and forgotten nodes share one list, and a pattern matched both.

**Fix.** With `--undo`, only a pattern that begins with `token.` matches tokens. Lifting a pattern that had covered all tokens too, such as the `*` of an old
backup's restore, leaves `token.*` in its place.

**Test.** `TestUndoingAPatternOfNodesBringsNoTokenBack` in `test/operations`, seen to fail without the fix.

**Cost.** To take back all of a `forget '*'`, undo `'token.*'` too.
