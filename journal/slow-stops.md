# Slow stops

**Problem.** Of 132 stops by SIGTERM on real machines, two replicas were still running after 12 s. Their logs were not kept, so the cause is inferred:
the run had partitions, slow disks, and replicas that kept nothing.

I first looked for a task that ignores cancellation, and found none. With `drain_timeout = "1s"` every case below ended within 1.1 s. The time went into the drain
itself, which waited for statements that were in turn waiting for a lost machine. Each such wait is limited to 10 s, the same as the drain, and the final flush comes after.

Nine replicas with `keep = []`, their relay paused, each stopped half a second into one kind of work. One run of each, in seconds:

| In flight | `5677a85` | Now |
|---|--:|--:|
| Nothing, or idle connections | 0.0 | 0.0 |
| A cold scan, a list of branches, or `dolt_log` | 9.6 | 2.0 |
| A read with a minimum position | 9.6 | 2.0 |
| A result that the client does not read | 10.0 | 4.0 |
| Half of an HTTP request, which Go's server gives 5 s | 5.9 | 5.3 |

**Choice.** A shorter `drain_timeout` would cut off statements that are getting somewhere. So would ending the drain when a replica has no route, since a local scan needs none.
Each single wait is limited instead, to 2 s once the drain has begun. A cold scan over a working link still finishes. The news travels in the statement's
context, so the code that waits needs no knowledge of the server.
