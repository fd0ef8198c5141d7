# `undo` misses a time that an archive has, just after it has pruned

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** With a `gc_interval` of 1 s, 7 to 10 of 20 plans said that the log "does not go back" so far.

**Cause.** It read the archive from the position in its last report.

**Fix.** The archive's refusal says where its log begins now, and the reading begins again there.

**Test.** `TestAnArchiveIsReadFromWhereItsLogBeginsNow`, in `internal/node`.

**Cost.** None.
