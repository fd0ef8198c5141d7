# Under load, one small disk refuses writes that the others have room for

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** `TestOneSmallDiskStopsNoWritesWhileTheOthersHaveRoom`, which failed once in a fresh clone of db34dfc.

**How it showed.** With disks of 160, 160 and 118 MB, a write was refused for the small one alone. Eight copies of the test on four cores,
with each voter's report traced, repeated that in 1 run of 24, and for a moment in several more.

**Cause.** A voter outlasts another if its capacity is larger by a margin, here 20 MB. Capacity was the store's size plus the free space, so
all else that the voter had on its disk counted against it. The large voters reported 106 MB, and the small one 78. When that one had collected
and caught up, the leader's own passing files took it to 96 MB for seconds. No majority then outlasted the small voter, and it had a say.

The first guesses were a slow handover by a full leader, and reports that were too old. The trace showed neither.

**Fix.** The store counts the bytes of every file that it holds, named or not, and the voter adds its Raft log. Capacity is that plus the free
space, so only another program can change it. The estimate of what a collection has borrowed no longer enters into it. A claim also judges all
reports under one lock, where it read them twice.

Taking the highest capacity of the last minute would have hidden the dips too. But if another program fills all disks at once, each voter would
then think that the others outlast it, and all would sit out.

**Test.** `TestPassingFilesTakeNothingFromTheCapacity` in `internal/store`. The test that found it is unchanged. Under the same load it then passed 32 times
of 32. The large voters reported 118 to 120 MB in 99% of their reports and the small one 88 to 90, and it was never the only one to lack room.

**Cost.** One atomic addition for each write to a file.
