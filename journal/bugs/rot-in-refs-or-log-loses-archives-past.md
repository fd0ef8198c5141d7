# Damage to an archive's refs, log or index makes its past unreadable

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of damage to archives, at 99fde85b. 49fb151c has it too.

**How it showed.** After one flipped bit in the refs or the log, or the loss of a file, the archive copied afresh. `serve --backup` then refused
`damaged.archive`, or gave error 1105 for a deleted branch's commit, though its chunks were sound.

**Cause.** A read by hash first proves that a ref of its database has reached the commit, which takes the refs and the log. A store did not open without
all its files, and took the spare only for a manifest that failed its checksum.

**Fix.** In part. The spare also replaces a lost manifest. Where damage hides the proof, a user who may read everything needs none (`Tx.salvage`). Data that
was set aside is served without its lost files. What stays open is a lost or emptied file of the index: the chunks that it listed cannot be found. Building
it again from the packs is untried; their records have neither lengths nor addresses.

**Test.** `TestAnArchivesDamagedDataAnswersByHashWhileItsChunksAreSound`, whose last case is the expected failure, and
`TestAnArchiveOutlastsDamageToItsManifest`. Both were seen to fail.

**Cost.** Such a read does not check that the commit belongs to the database that it names.
