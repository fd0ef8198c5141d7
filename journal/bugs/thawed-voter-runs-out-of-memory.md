# A voter whose disk works again dies out of memory

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** One voter's disk hung while the others took 300 MB in writes of 50 kB. Once it worked, that voter died, with `memory_limit` at 512 MiB under a cap of 1 GiB. Without the cap it peaked at 1,180 MB.

**Cause.** A voter takes entries ahead of its disk, up to 256 MiB whatever its memory. All of those become one record, whose buffer grew by steps: 1,665 MB were allocated for it.

**Fix.** The backlog may take an eighth of `memory_limit`, and the buffer is allocated once. Beyond that the voter falls behind, as a paused one does. The same run now peaks at 511 MB.

Writing the record in pieces was weighed, and not built. Each piece needs a sync, and acknowledgements wait for the last, so a slow disk under steady writes might never give one.

**Test.** `TestABacklogTakesOnlyAShareOfTheVotersMemory` in `internal/primary/consensus`, and `TestABacklogIsCopiedOnceOnItsWayToTheDisk` in `internal/primary/wal`.

**Cost.** Below a `memory_limit` of 2 GiB, a voter whose disk stalls needs a snapshot sooner.
