# Damage to an archive's refs, log or index makes its past unreadable

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of damage to archives, at 99fde85b. 49fb151c has it too.

**How it showed.** After one flipped bit in the refs or the log, or the loss of a file, the archive copied afresh. `serve --backup` then refused
`damaged.archive`, or gave error 1105 for a deleted branch's commit, though its chunks were sound.

**Cause.** A read by hash first proves that a ref of its database has reached the commit, which takes the refs and the log. A store did not open without
all its files, and took the spare only for a manifest that failed its checksum.

**Fix.** The spare also replaces a lost manifest. Where damage hides the proof, a user who may read everything needs none (`Tx.salvage`). Data that
was set aside is served without its lost files. If a run of its index is lost, cut short or damaged beyond its parity, the packs are searched
(`store/reindex.go`). Their records have neither lengths nor addresses, but a block's elements give its end, the hash of its content is the address, and
the checksum confirms both. A delta is recognized once its base is, so the search repeats while it finds more. A spare index was not chosen, since it
would not help data that is damaged already.

**Test.** `TestAnArchivesDamagedDataAnswersByHashWhileItsChunksAreSound`, `TestAnArchiveOutlastsDamageToItsManifest` and
`TestSalvageTakesAWholeRecordRatherThanAnOldDeltaOfTheSameChunk` were seen to fail. `TestSalvageFindsEveryChunkWhateverIsLostOfTheIndex` strikes runs at random.
A real archive that had taken three imports of 262,144 rows and 450 updates lost all of its index, and then gave the same sums at 18 deleted commits.

**Cost.** Such a read does not check that the commit belongs to the database that it names. Each start of `serve --backup` on data that was set aside reads
the whole index. If a run is lost, it also reads, a few times, each pack that the other runs do not wholly account for. The new runs are temporary files.
