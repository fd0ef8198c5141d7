# A voter rests for a minute after its disk has room again

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run storm that fills disks, once.

**How it showed.** A voter's disk was filled from outside while it copied. It answered no read for 68 s after the room was back.

**Cause.** The log shows a rest of exactly a minute, which follows a copy that could not have fitted. Such a rest ended early only
if all of the source's store would now fit. That counts the source's garbage, and the later copy did fit. The reports of
that moment were not kept, so this much is inferred.

**Fix.** A rest also ends once the voter's capacity is a quarter more than before the try. So a download that throws its bytes away cannot end its own rest.

**Test.** `TestARestEndsOnceTheDiskHasGainedMuchRoom` in `internal/primary/room`. Seen to fail without the fix.
