# A backup that `verify` calls whole keeps a rotten chunk, and a write after the restore is lost to it

- **Grade:** 1
- **State:** fixed, and never released

**Found by** an independent, model-run test of the operator's tools. No release had it.

**How it showed.** One bit rotted in a deleted import. After the restore the import was run again, got OK, and could not be read.

**Cause.** The check of a backup had been made to remove nothing, so that it spares an archive's past. Damaged garbage thus stayed, and a
write took it for present.

**Fix.** If all the damage in a backup is garbage, it is collected, with the marks of an archive.

**Test.** `TestVerifyReportsALostChunkOnlyIfItIsNeeded` in `internal/store`, which had asserted that the garbage stays.

**Cost.** None.
