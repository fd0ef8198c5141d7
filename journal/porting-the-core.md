# Porting the core of the unreleased speed work

**The problem.** Real edits took 172 to 301 ms at the p99 to reach the last replica, where the link allows 47. Work that brought this to about 100 ms
lay [unreleased](unreleased/README.md#after-49fb151c) in `81774e5b`, since two runs of CI had failed on it. Meanwhile the released line had mended hundreds of bugs
in the same files. The two trees had 166 files in conflict.

## The choices

| Way | For | Against |
|---|---|---|
| Merge the whole tree, 36,700 lines | One step | It deletes the package in which the released line mended its types, pairs columns by tags, which that line gave up, and has both suspects for the failures in CI |
| Write it again | No hazards from the merge | The measurements that shaped it would have to be made again |
| One slice at a time | Small commits | The slices of the core need each other: a dense patch is only worth sending if it shows first, and only worth making if the origin is quick |
| **The core in one piece, about 8,000 lines** | It has nearly all the gain in lag, and neither suspect | One large commit |

The core is [the crew](a-crew-for-bursts.md), [trees and patches at the origin](trees-and-patches-at-the-origin.md), [showing first](show-first.md),
[merging by trees](merging-by-trees.md), [sketches](sketches-on-idle-cores.md), [the quiet leader](small-commits-on-idle-cores.md),
[the datagrams' gauge](the-wires-share-of-the-tail.md) and [upkeep](upkeep-of-many-chunks.md). Each page has that part's own gain, as measured in `81774e5b`.
Those pages also name parts that were left out: rehearsals, grafts and the early turn, whose gains were within the noise, and the changes to floods and couriers.

## What no conflict showed

The conflicts were the small part. A model-run trial port had found these beforehand, and each would have compiled.

| Hazard | Cure | Test |
|---|---|---|
| Both trees had mended unique texts, in two shapes. Taking one side of the conflict left half of the other, and an `INSERT` looped for ever | Start from the released file | The tests of that bug |
| A merge by trees skips the check of emptied columns, and succeeds where it must clash | It runs only if neither side has replaced, emptied or passed a column or the table | Eight tests of migrations, with the thresholds lowered |
| An entry that shows first was charged no bytes, so short patches could fill a voter | It is charged the size that its signposts declare | `TestAWriteThatShowsBeforeItIsUnpackedIsChargedItsChunks` |
| Showing first skipped a follower's claim of room, and its note of a delete | Claim first. Show no delete or force first, and nothing while the disk is short | `TestAnEntryThatDropsDataIsNotShownFirst`, `TestAStoreThatIsShortOfRoomShowsNothingFirst` |
| A record may unpack to 48 MiB and voters cached 32, so the largest were made twice | One write may exceed the cache alone | `TestAWriteThatIsLargerThanTheCacheIsKeptWhileItIsAlone` |
| Signposts are item 5, one bit from a patch's 4, so a wrong bit gave an empty bundle and no error | They count only after a patch. [To demand that they come last was wrong](bugs/references-after-signposts-stop-followers.md) | `TestAWrongBitInABundlesFrameGivesNoChunks` |

**Most tests are too small to reach the new paths.** The second hazard passed every released test, since those change a few rows. So `make test-thresholds`
builds the tests of SQL again with three constants lowered, through the compiler's overlay. Variables in their place would have let a test forget to put one back,
and would cost the product a load from memory.
