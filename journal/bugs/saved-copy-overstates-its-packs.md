# After a power loss, `verify` calls a sound pack of an unfinished copy cut short

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** `TestACopySurvivesAFaultAtAnyStep`, in 28 of 60 runs, once `verify` checked the lengths of files.

**How it showed.** "00000027.pack: it is cut short", although every chunk that the index named was there.

**Cause.** A saved copy recorded each pack's size, which counted bytes that no sync had covered: what an earlier stage had
written after its last save, and what was put while the save ran. Nothing had read those sizes before.

**Fix.** The sizes are taken before the sync, and a resumed stage syncs the packs that it inherits.

**Test.** The same test, unchanged. It passed 100 runs.

**Cost.** One more sync of each inherited pack at a save.
