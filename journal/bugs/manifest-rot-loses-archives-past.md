# One flipped bit in an archive's manifest loses its whole past

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of archives, at 49fb151c, and then a script at d7880a28.

**How it showed.** The archive copied afresh. `serve --backup` refused `damaged.archive`, which had the only copy of a deleted
branch.

**Cause.** Only the manifest says which files make up a store.

**Fix.** An archive keeps a second one, `MANIFEST.spare`, and goes on from that.

**Test.** `TestAnArchiveOutlastsDamageToItsManifest` in `internal/store`, seen to fail without the fix.

**Cost.** Three more syncs at each checkpoint of an archive.
