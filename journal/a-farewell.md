# A farewell

Of three voters, C is down and B restarts. A has run all along. May A and B go on, though
[B's disk may be old](a-disk-cannot-tell-it-is-old.md)?

## After a crash they may not

| | One run | Another |
|---|---|---|
| 1 | C dies. A and B go on | C is cut off. A and B go on |
| 2 | B crashes | The cut moves: A is cut off, and C is not |
| 3 | | B and C elect a leader and confirm a write, as "Available" demands |
| 4 | | C dies. B's machine is rolled back to the end of step 1 |
| 5 | B starts, and reaches A | B starts, and reaches A |

A gets the same messages in both, and B has the same files. If they go on in the first they do so in the second, and lose a
confirmed write with only one disk of three at fault.

| Evidence | Why it does not tell the two apart |
|---|---|
| The [milestone](a-milestone-outside-the-data.md) | It goes back with the machine. Without a rollback of the machine it still lags by a second |
| A's memory of what B acknowledged | It ends at step 1 in both |
| Followers' reports | Those that B and C served may be cut off with them, and there may be none |
| A broken or refused connection | A firewall or a proxy gives the same |
| A promise by B not to go on without A | It forbids step 3, so a cut that moves would stop a majority that never restarted |
| Such a promise for some seconds only | Confirmed writes would rest on clocks that run through every pause, and no restart slower than that would gain |

## After a clean stop they may

B can end step 1 by saying that there will be no step 3. It falls silent, and gives A its term and the end of its log. Its next
run treats those as it would treat C's answer. `internal/primary/consensus/farewell.go` lists the ways in which a run in between
could have taken part, and why A notices each.

| Option | Why it was or was not taken |
|---|---|
| A token on B's disk, which A honours | A copy that is made while B is stopped has the token too, so it proves nothing |
| Tell both of the others | B could come back on C's word, confirm a write with C, be rolled back, and come back on A's |
| A drops it when it follows another leader | A farewell can arrive after that. So B first asks A for a number, which changes whenever A hears from C or answers a probe |
| Five voters | A leader can vouch for B without A. They go on through two faults anyway |
| C's own farewell, to cover a crash of B | B may lead and vouch for C's next run, of which A hears nothing. Not built |

Each rule was taken out in turn, and a scripted test then failed. The random simulation of clean stops caught none of those
within 150 seeds, so it is the weaker check. It passed seeds 1 to 3,000, in which 10,000 answers brought a farewell and 5,700
disks were old.

## Corner cases

### Farewells and notes

A voter of three that is told to stop falls silent, and then leaves its term and the end of its log with one other
voter, the **witness**. It first waits up to 2 s for its Raft log to be saved. All that takes two round trips, and at
most 3 s. The witness keeps this farewell in memory, gives it to the first run that asks, and forgets it once it hears
from the third voter or another leader. So no run can have taken part in between.
There is none from a voter that has yet to catch up since its start, or during a change of members.

A voter of three also notes its term and the end of its log in the machine's memory, before each vote or acknowledgement leaves.
The note names one witness. After a kill it counts as a farewell, if that witness has run all along, has answered no run in
between but those that the note lists as idle, and has taken no entry by which the third voter could have admitted one.
