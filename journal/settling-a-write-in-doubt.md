# Settling a write whose outcome is unknown

After error 1180 the write may be in the leader's log, uncommitted, or on its way there. A read barrier covers only
committed entries, so a look could miss a write that then landed.

A **fence** is a command that changes nothing. Each command tells the leader the oldest that its origin still waits for,
and the leader takes none before that. So once a fence is applied, each earlier command of that voter is applied or
dead. A write that was forwarded to the leader has a ticket. The voter asks the leader to refuse its tickets up to that
one, to wait for those that are running, and to send a fence of its own. A new term does the same.

| Who waits for the fence | Verdict |
|---|---|
| The writer, before it reports 1180 | No. It would wait for as long as the fault lasts, and `KILL` could not end it |
| The session's next read, each `latest` read on that voter, and `GET_LOCK` | Taken. Drivers close a connection after 1180, so the session alone would not do |
| Every read on that voter | No. A voter whose disk is full or stuck would then refuse all reads, for the sake of one client |
| Every `latest` read on every node, by a write of its own | No. It costs a sync for each read, and still misses a command that has yet to reach the leader |

The waiting and the request to the leader have since given way to [fencing tokens](fencing-tokens.md).
