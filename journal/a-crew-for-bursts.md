# A crew for bursts

**Problem.** Every stage of a big changeset was shared among twelve goroutines, and on an idle machine with 32 cores each still
[ran on about three](trees-and-patches-at-the-origin.md#the-roofline). I had taken that for a property of the machine, and had begun to
count CPU in place of time. It is a property of how the threads were woken.

The `go` statement wakes one thread. That finds a goroutine, wakes the next thread, and starts its work. The kernel of this virtual machine often
puts the woken thread on the core of its waker, where it waits for the next tick of 4 ms. So one bad placement holds up all the rest of the chain.
I suppose that halted virtual cores look preempted to it, but did not trace the kernel.

## The options

These are medians of 15 bursts of pure arithmetic, in pieces of 0.1 ms, each after 20 ms of rest. Three runs on that machine agreed within a fifth.

| ms, for work of | 2 ms | 10 ms | 40 ms | The worst of 10 ms |
|---|--:|--:|--:|--:|
| 12 goroutines | 1.2 | 4.8 | 11.5 | 7.6 |
| 12 threads that sleep on futexes, and are woken by the caller | 0.70 | 1.8 | 5.1 | 6.2 |
| **The same, each confined to a core of its own while it sleeps** | 0.52 | 1.3 | 3.9 | 1.7 |
| 24 such threads | 0.51 | 0.9 | 2.3 | 2.5 |
| The roofline for 12 | 0.17 | 0.83 | 3.3 | |

Threads that spin between bursts were not built. They would burn the cores of a quiet node.

- A thread is confined only while it sleeps. If it wakes on a busy core, the kernel may move it. If it wakes late, the others have done its share, since nobody
  waits for a piece that has not begun.
- A wake costs its caller 18 µs, so the first helpers wake the others.
- A channel would not do. The runtime would first wake some other thread, to hand the sleeper a processor.
- A thread in an ordinary system call keeps its processor until the runtime's monitor notices. So it sleeps through `entersyscallblock`, as gVisor does.

## What it gained

Three voters, a relay and a replica were on that machine. These are medians of one run each, in ms, with the variants chosen by a switch that is not in the code.

| | Goroutines | Own threads | Confined | Confined, 24 |
|---|--:|--:|--:|--:|
| 200 scattered rows, until a replica shows them | 23.5 | 15.8 | 14.3 | 12.9 |
| 1,000 | 47.8 | 33.7 | 30.8 | 29.9 |
| The commit of a real edit that makes over 400 chunks | 14.2 | 13.5 | 14.3 | 11.8 |
| A merge that makes over 300 | 25.2 | 18.7 | 18.3 | 17.6 |
| CPU of the whole run, s | 150 | 136 | 135 | |

## Under load the first crew cost a quarter of the rate

A study of the rate found that a busy origin did far more with plain goroutines. The runtime's source shows three reasons. Its threads never spun.

1. After each job a thread moved back to its core by a raw system call, *while it held one of the runtime's processors*. On a busy core the move waits for a turn, and the processor stands still meanwhile.
2. Each goroutine was locked to its thread. One that wakes with no processor free is queued, and whoever finds it there must wake that thread and put its own to sleep. So must anyone who ends its wait for a lock.
3. Even without those, a call costs a wake, a move and a hand-over, where a busy runtime starts a goroutine with no system call.

The first two go together: a goroutine keeps its thread during a system call anyway, so the thread can move, sleep and be freed again *inside* one. For the third, a hand that begins over 0.3 ms after its call rests
for 0.1 s, and plain goroutines take its work. Lateness tells of a busy process and of a busy machine alike, and costs no question to the scheduler, which takes its lock.

The commit "Compare four ways to start helpers" has all four and the script. The three loads ran side by side on a machine with 32 cores, with the designs in random order. Cells list three runs of 3 to 5 s.

| | Idle, 16 cores: ms to confirm 1,000 scattered rows | One voter, 8 cores, offered 1,000 changesets a second without merges: done | Six nodes on 8 cores, 80 a second: p99, ms |
|---|---|---|---|
| The first crew | 10.2, 11.3, 10.8 | 615, 499, 467 | 62, 95, 112 |
| Plain goroutines | 18.5, 18.6, 17.6 | 775, 625, 661 | 86, 97, 100 |
| Not locked, and moving without a processor | 9.2, 10.7, 11.8 | 665, 647, 555 | 50, 49, 82 |
| **The same, resting when late** | 9.3, 11.0, 10.1 | 644, 633, 663 | 65, 85, 91 |

So plain goroutines make a big commit on a quiet node take 70% longer, and the crew stays. Resting is within the noise of plain goroutines in two runs of three, and its own gain is not proved by so few. The last column decides nothing.

In two more runs the host took 77 and 260 core-seconds from the machine. The middle column was then 466 and 242; 764 and 750; 678 and 311; 419 and 535. The theft came and went within a run, so the cells cannot be
compared closely, but plain goroutines did best in both. A sixth such run timed out.
