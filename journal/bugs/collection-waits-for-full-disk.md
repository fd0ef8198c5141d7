# A pass waits without end for a wholly full disk

- **Grade:** 2
- **State:** fixed, and never released

**Found by** a model-run reading of the code that notes the floor, and then shown on the real program.

**How it showed.** Something else took a relay's last block, and 28,000 entries then gathered in its memory. `relaychain gc` did not return
until the disk had room.

**Cause.** A pass first notes the floor if that has risen. The note was an ordinary step, which waits while 32 MB is unflushed. So the pass also never
emptied the cache, which might have made room.

**Fix.** The note does not wait. `gc` goes on, and fails with "no space left on device" if it cannot write.

**Test.** `TestTheFloorIsNotedWhileEntriesWaitForAFullDisk` in `internal/store`, seen to fail without the fix.

**Cost.** None.
