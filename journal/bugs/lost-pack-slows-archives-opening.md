# The search of a damaged archive tries each byte of a lost pack

- **Grade:** 3
- **State:** fixed, and never released

**Found by** an independent, model-run test of [the fix that brought it](rot-in-refs-or-log-loses-archives-past.md).

**How it showed.** With the index and a pack of 59 MiB lost, `serve --backup` opened after 13 s. Its answers were right.

**Cause.** Zeros stand for what cannot be read, and each was looked up as the start of a delta's base.

**Fix.** The search skips runs of zeros. It opens after 0.2 s.

**Test.** `TestSalvageDoesNotSearchTheBytesOfALostPack` in `internal/store`, seen to fail without the fix.

**Cost.** None.
