# A directory whose sync has failed is trusted at its next sync

- **Grade:** 1
- **State:** fixed

**Found by** the audit in [Failed syncs](../failed-syncs.md). It was not seen on a real disk.

**How it showed.** Only in a model of a filesystem without a journal, which holds a directory's blocks as clean after a failed write, as Linux does a file's. A manifest then named files that the disk lacked, and the Raft log took records into such a segment.

**Cause.** A flush makes its files again after a failure. But a stage's or a merge's files are made long before their manifest, and another's sync could take the error. A start merely synced the directory, and so did a second try at making the Raft log's.

**Fix.** A name that was new at a failure is given again. The store renames each such file away and back, which is safe since no manifest has it yet. A start writes the manifest again, and renames a last segment of the Raft log that has no record.
A durable rename opens the directory first, so that no other sync can take its error. A hard link and a rename over it would not do: Linux skips a rename between two names of one file.

**Test.** `TestNoManifestRestsOnANameWhoseSyncHasFailed` in `internal/store`, and `TestNoRecordRestsOnANameWhoseSyncHasFailed` in `internal/primary/wal`, on `disktest.Unjournalled`.

**Cost.** A start takes two more syncs. On a disk that has no room for a manifest it falls back on a plain sync.
