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

## What the port still got wrong

Two independent, model-run tests of the real programs then found five bugs. The project's tests had passed with them, also with the thresholds lowered.

| Bug | Why it was missed |
|---|---|
| [A big write that raced others stopped every follower](bugs/references-after-signposts-stop-followers.md) | The first cure of the last hazard was too strict: it took signposts only *last*, and references to shipments follow them. No test of bundles had a long patch on top of a shipment |
| [A spoilt bundle stopped a follower that keeps only some refs](bugs/spoilt-bundle-stops-follower.md) | A relay that shows first passes on a bundle that it has not unpacked |
| [A long write computed generated columns by the connection's collation](bugs/long-write-computes-by-connection.md) | The sketches' copies of the formulas were made in the statement's context |
| [Sketches kept a copy of a long parameter for each row](bugs/sketches-copy-a-long-parameter.md) | No test had both many keys and a value of a megabyte |
| [A long `CASE` tried each branch again](bugs/cloned-case-tries-each-branch.md) | Only the time differed |

The first was made by a cure. So a change to a parser's rules needs a look at every writer of that format, and not only at the test that prompted it.

## What it gained

This is [the benchmark of real edits](../docs/performance.md#real-edits) on an idle machine with 32 cores. The runs alternated, and none had a violation.

| | `62e3f35c` | With the core, at `36cb18ee` |
|---|---|---|
| **p99, ms** | 322, 274, 287 | **95, 92, 113** |
| Median, ms | 62, 61, 63 | 55, 54, 57 |
| The worst, ms | 811, 546, 646 | 220, 174, 194 |
| p99 until every row is read back, ms | 322, 313, 292 | 122, 116, 131 |
| p99 of the queries beside it, ms | 10.3, 8.1, 8.8 | 5.2, 4.9, 6.3 |
| kB that a replica receives for each | 11.2 | 9.0 |
| Cores of the 3 voters; 6 relays; 12 replicas | 0.82; 1.16; 3.11 | 0.68; 0.81; 2.60 |
| Mean memory of a voter; a relay; a replica, MB | 446; 94; 91 | 498; 74; 86 |

The last three rows are means of the runs. The port has the gain of the whole tree, whose p99 was 98 to 110 ms. The limit is 47.

At `a6c43394`, with the testers' mends, [standbys](standbys.md) and [one merge at a time](one-merge-at-a-time.md), the benchmark ran twice more. In the first set other tenants kept the machine
waiting for its cores: for 172, 34 and 13 s in the new program's runs, and 103, 96 and 43 s in the old one's, where a calm run has under 5. That set also ran at one changeset a second
without readers, which gives only 42 samples, so its p99 is the worst.

| ms | `62e3f35c` | `a6c43394` |
|---|---|---|
| Busy host, 15 a second: p99 | 357, 477, 283 | 309, 136, 112 |
| Its median | 70, 68, 63 | 67, 57, 56 |
| Busy host, one a second: p99 until every row is read back | 318, 344, 481 | 127, 162, 137 |
| Its median, until five rows are read | 64, 58, 63 | 52, 55, 53 |
| Calm host, 15 a second: p99 | 337, 270, 284 | 95, 95, 104 |

The run of 309 ms suggests that the gain needs idle cores, as its design does. That was not tested apart.
