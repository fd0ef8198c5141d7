# Proposing on a premise

**Problem.** With voters 80 ms apart, a write took 164 ms at the leader and 328 at another voter. PostgreSQL takes 82. Half of each was the read barrier,
by which the writer learns that its view has all that was confirmed.

**The limit** is one round trip at the leader, for a majority. At another voter it is two if the leader must know of the commit first, and else one.

## Options

| Option | |
|---|---|
| A lease for the leader | No barrier at all, but it trusts clocks. Not built |
| Check at apply that the refs which the writer read are unchanged | My first design. It needs a new format of command, and every reader of refs, the position or the log to say what it read. Each statement reads `main` to see that its database exists, so a busy `main` would fail them all. Not built |
| Check at apply that the position is the next | A promotion gives writes in doubt new positions, and would refuse one that had been confirmed. Found on paper |
| **The leader checks as it takes the command** (chosen) | No stored format changes, and nothing is judged again in a replay. A refusal comes back with the barrier's answer, so a false premise costs no time |
| A follower of three counts its own disk and the leader's as the majority | One round trip less at another voter, also under load. But every read would have to wait for writes that a follower may have confirmed, so stalled disks would stop proofs, and a leader could no longer take back an entry. Not built |

A leader's premise is only its term. An entry that it made after a later leader had committed anything can never be committed, so a commit in that term shows
that the view was current when it was opened. Another voter's premise is that no write has entered the log since its view.

Two more changes help all reads. The voter that asks is in the leader's term, so of three voters those two are the majority, and the leader asks nobody.
And between distant voters a round no longer waits for the one before it.

## What each gained

Medians of 7 in ms, on a busy machine, and rough. Real packets crossed links of 80 ms and 100 Mbit/s.

| | Before | After | By |
|---|--:|--:|---|
| A read at another voter | 165 | 81 | the pair as a majority |
| A transaction there | 333 | 245 | the same |
| The slowest of 7 reads at the leader | 162 | 82 | rounds that overlap |
| `UPDATE`, `dolt_branch`, `dolt_merge` at the leader | 163 to 167 | 82 to 84 | its premise |
| `BEGIN`, `UPDATE`, `COMMIT` there | 165 | 83 | the same, from `BEGIN` on |
| A write at another voter | 328 | 164 | 80 by the pair, 80 by its premise |
| 20 a second there | 464 | 245 | the pair and the overlap. The premise is seldom tried |
| 400 kB at the leader; at another voter | 551; 828 | 114; 222 | 451 and 560 by all the above, the rest by longer records |

A shipment costs four round trips before its proposal: two handshakes, the notice and the request. So between voters 20 ms apart a record may have 1 MiB, not 256 KiB.
A small write can then wait 80 ms behind one at 100 Mbit/s, and followers get it in the log and not as a shipment. That cost was not measured.

## The price

A leader that has just lost its majority answers "unknown" where the barrier would have said "safe to try again". And a transaction that began at a deposed leader
fails, where it would have waited for the next. So near voters keep the barrier for transactions, and for a lone write, which is planned meanwhile: in a trace the
barrier ended 6 µs after the statement had run.

## Tests

The simulation has writes on premises, and checks that each read a state that was current. With the term left unchecked it needed 386 seeds to notice, so a
scripted case does that now. Two tests of real processes have a lagging and a deposed voter. With premises unchecked the second finds four stale writes. One storm of a minute with
three voters 20 ms apart broke no promise. The storms of CI have near voters, and so try only the busy leader's premise.

## Corner cases

### Writing during the barrier, or on a premise

Before a transaction reads, its voter passes a [read barrier](../docs/internals/primary-group.md#a-read), to be sure that it has every confirmed write. An
`INSERT`, `UPDATE`, `DELETE`, `dolt_branch` or `dolt_merge` that is a transaction of its own is planned and run during the
barrier, if the voter has nothing left to apply. It runs again if its view was behind.

Where the barrier costs much, such a write is proposed without it, on a **premise**. The leader takes it only if that holds,
and its commit then shows that its view was current. Otherwise it waits for the barrier after all, as does a write that is
refused or changes nothing. At a voter that does not lead, so does one that generates keys. Voters are **distant** if no barrier of the term has taken under 5 ms.

| At | The premise |
|---|---|
| A leader | It is still the same term. One that is near and quiet builds the write meanwhile, but proposes it only after the barrier |
| Another distant voter, which knows of no write under way | No other write has entered the log since its view |

At a distant leader, `BEGIN` and the writes of rows that follow it do not wait for the barrier either, unless the session reads
`latest`. Any other statement does. If the leader turns out to have been deposed, and has missed a write, the transaction
ends with error 1297, or takes a new position if it has done nothing yet.
