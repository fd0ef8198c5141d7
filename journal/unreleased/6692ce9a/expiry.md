# Since when a branch is idle

## The problem

An independent, model-run test swept stale branches by a script. It went by the commit's date, so a new, unedited branch
looked oldest, and it deleted one that was written after the listing. The true time is only in the log, which is kept for
a week, while a rule may say a month. A ref has no time.

## Where the time is kept

Only the last was built, so the others have no figures.

| Option | Verdict |
|---|---|
| A time in each ref | Exact everywhere. It changes the entry, the digest, the snapshot and the files, for every user |
| A property beside each branch | Twice the refs, and a second change in each commit |
| Keep the log as long as the longest rule | A rule for freeing room would hold every old chunk |
| **Each voter follows the log, and keeps a file** | Nothing on a commit's way. A voter that loses it deletes later |

The rule itself is a fact beside the protections, and so goes wherever they do. A delete is an ordinary proposal: its
compare-and-swap, its guard on the default branch and the protections are all judged at its entry.

## Which clock

The first plan took the entries' times, with their margins. But those bear only one wrong clock among several. A lone
voter believes its own after five minutes, or after a reboot, and a year ahead would then delete everything. So would the
restore of an old backup, with right clocks.

The second plan took the roster's uptime, which is replicated and reads no wall clock. It leaves out the time that each of its
own commands takes: by calculation 80 ms in 5 s, or five hours of two weeks. It also stands still in a quiet cluster.

So a voter counts by its monotonic clock while it runs, and by the uptime only for what it did not see. Both can only
lose time. The price is that a deletion comes later:

| After | Later by |
|---|---|
| a restart of the voter that leads when it is due | about 20 s, and any time for which the group had no leader |
| a new rule, for moves before it | up to the gap between two of the roster's 256 samples, about an hour in a week's log; and by what the log no longer has |
| a promotion, a restore, a lost file, or entries that were pruned before the voter read them | up to the rule's whole time |

A `min_history` of a few seconds can make the last happen at each collection. Keeping the times of branches whose commits
are unchanged would cure that, but would delete early one that was reset to where it had been.

Two races stay, each as long as one proposal is under way: a delete may land just after its rule was taken away, or after
its branch has moved and moved back. To close them the voters would have to judge a new kind of command.

An independent, model-run test found that `--idle 1M` was taken for one minute, since durations were read in either case. Every duration
now refuses that spelling.

## What it costs

`BenchmarkCommitsBesideExpiry` has one writer beside a million branches, with three voters in one process on three cores
and a disk that other work shared. Each column is one run. The figures are the median, p99 and worst commit, in ms.

| | Listing at full speed | Listing for a fifth of the time (chosen) |
|---|--:|--:|
| No rule | 0.9, 3.7, 27 | 1.0, 18, 1,448 |
| The first 20 s of a rule | 1.0, 23, 86 | 1.0, 6.4, 62 |
| The next 20 s | 1.0, 2.7, 7 | 0.9, 3.6, 74 |
| While all are deleted, 256 in an entry | 1.4, 6.3, 28 | 1.1, 6.2, 82 |
| Time to delete all | 62 s | 74 s |
| Heap, for each voter | 46 MB | 80 MB |

The first row shows how noisy the machine was. A million branches that fall due at once miss the minute, and far voters
will take longer, since each entry waits for two rounds.

## Corner cases

These add to [the page on commands](../../../docs/reference/commands.md).

A branch that `undo` brings back starts its time again.

No wall clock is read, so a deletion can be later but never early. Restarts and time without a leader may add to it, and a promotion or
restore starts the count again. A new rule or a new primary knows earlier moves only roughly, and only as far back as the log.
