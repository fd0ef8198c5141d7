# When all are slow

## The problem

In `TestStorm` with 240 replicas on one saturated machine, the replicas logged `borrowed_upstream` 66,048 times in 15 minutes, also before any fault.
Each changed its parent every 1 to 3 s, and the dials for that took more CPU.
[The rule for slow nodes](one-rule-for-slow-nodes.md) was tested with all nodes waiting 95 ms, which no timer notices.

The simulator shows it with 6 relays and 12 replicas that each run for a fifth of the time, between waits of random length. In a minute they changed parent
0 times with waits of up to 200 ms, 17 with 400 ms, 132 with 800 ms and 249 with 1.5 s.

## What I got wrong

I suspected the 100 ms for an overdue entry, and that mishaps do not add up in `avoided`. That path made about a quarter of the changes.
The rest left a parent that had missed two heartbeats or was on probation, or moved on to a preferred one. A longer patience on any one path would have left the others.

## The rule

A replica that has left three different unsound parents within a minute keeps the next, and dials nobody. It may still go home.
It counts different parents, so one or two bad relays never set it off, however often they fail.
It ends when the parent has been sound for 10 s or silent for 2 s, or when the proof is 6 s old, or half of `max_staleness`. A far parent is never kept so.

| A minute with waits of up to 1.5 s; four orders | Changes | Dials | Mean lag, ms | Worst lag, s |
|---|---|---|---|---|
| Before | 205 to 238 | 450 to 479 | 407 to 451 | 2.3 to 3.4 |
| With the rule | 45 to 58 | 122 to 166 | 508 to 583 | 2.4 to 2.8 |
| With the rule, in 20 further orders | 41 to 63 | 116 to 163 | | |

| Option | Against |
|---|---|
| Stay only while the replica's own delay is high | It would miss sound replicas under relays that are all starved. Not built |
| A budget for all changes | One relay that fails again and again would use it up. Not built |
| End after 30 s of soundness, not 10 | With waits of up to 800 ms it left 63 of 238 changes, against 94. With 1.5 s it gained nothing. The cost below would last three times as long |

## What it costs

- The mean lag is a quarter higher in the simulator, where a dial takes no CPU and a change sometimes finds a relay in its turn.
- A relay that hung 3 s after the saturation had ended cost its replicas 0.9 to 2.05 s in 20 orders, against 0.55 s in one without the rule. A killed one cost 0 to 0.3 s, against 0.

## What is left

- The storm at its size has not been run with the rule. Whether fewer dials pay for the lag there is unmeasured.
- Relays change their parents as before. They are few, and their delay is that of all below them.
