# One stalled connection hangs `seed s3://`

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of backups, at 62e3f35c.

**How it showed.** A balancer stopped reading in the middle of an upload, and kept the connection open. `seed` waited for ever. A listing
that stalled did the same to `restore`.

**Cause.** [The earlier fix](stalled-bucket-hangs-restore.md) gave a deadline to one call, the read of an object. The library bounds only the
wait for an answer's headers, which begins once the request is sent.

**Fix.** The deadline is in the transport, which every request passes. `base/stall` cuts an exchange off when neither its request nor its answer
has moved, and names the request and the step. A request gets 15 s, then 30 s, then 60 s. Its third stall ends the command's context, so
105 s bound it, whoever tries again or forgives the failure. The same 60 s bound the search for keys, which may run a program. The client of a
node uses `base/stall` too, with the 75 s that it gave the headers: a node that froze in mid-answer hung `seed` as well.

| Not chosen | Why |
|---|---|
| A deadline for the whole call | fails a large object on a slow link |
| Deadlines on the connection | the transport's read is pending during all of an upload, and while the connection is idle |
| Leave the retries to the library | it tries 10 times, the reader of an object 3 times that, and the check of shared files goes on to the next file: ten minutes for each |
| One fixed patience | what a proxy has buffered, and a server's joining of parts, cannot be seen. The last try has the minute that the library gave |

A socket takes megabytes at once, and a slow link that drains those would look stalled. `TCP_NOTSENT_LOWAT` keeps that to 128 KiB.

**Test.** `link_test.go` in `internal/cli/bucket` stalls each kind of call once and for good, and was seen to hang without the transport.
`internal/base/stall` tests each step, and slow ends, on a simulated clock.

**Cost.** An object that stalls three times at one offset fails `seed`, which used to send it again. A command that gives up leaves the parts of
its last upload, as one that is killed does, and a `credential_process` that hangs is left running. The node still wants each 16 MiB part passed on
within ten minutes, which takes 28 kB/s.

**Tried, and failed.** The node's client first got its patience in `NewClient`. `join` makes its client otherwise, had none, and so failed at once. Both now
share a constructor.
