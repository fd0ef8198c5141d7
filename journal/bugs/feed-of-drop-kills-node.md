# The feed's consumers kill a replica when a large database is dropped

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 10173b19.

**How it showed.** A database of 40,000 branches was dropped while 500 consumers waited at a replica. It died at twice its 512 MiB. With 300,000 branches and 256 MiB, 16 consumers were enough.

**Cause.** Each consumer decoded the event, filtered it, waited for a turn and copied it again, and only then asked for room.

**Fix.** A page asks for room as the store yields an event, before any copy. Without room, it ends before that event. If the event is its first, it lets go of it, waits for room, and reads it again.
The server remembers the size of the last such event, so that the others wait without decoding it. The two cases now peak at 557 and 371 MB.

**Test.** `TestAConsumerWaitsForRoomForALargeEventAndHoldsNoCopyMeanwhile` in `internal/node/httpapi`, seen to fail without the fix.

**Cost.** A consumer that has no room after 10 s gets status 503, as 166 of the 500 did on two busy cores.

**Tried and failed.** Waiting with the event in hand peaked at 942 MB. I had read that the store gives all readers the same large entry, but it does so only from 2 MiB on, and this one was just below.
