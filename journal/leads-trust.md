# Leads about rights, datagrams and patches

| Lead | What was found |
|---|---|
| Users' limits go by name | No longer: [they go by the account](bugs/namesake-reads-and-kills-admin.md) |
| `undo --by` goes by name | Read, not run. An entry has its user's name and no more, and `--by` takes a name. So it undoes what the log and the feed show under that name, across new passwords, which is what one wants after a leak. The plan lists each ref first |
| An open cursor misses a revoked grant | Run. [It did](bugs/cursor-outlives-grant.md) |
| A users file of the same size and time | [Mended before](bugs/same-stamp-users-file-ignored.md) |
| A revoked token beside an open datagram link | A token only admits, and joined replicas stay by design. A relay was forgotten with its datagram links open, on the program, and was shut out |
| Anyone on the machine can read a served backup | Run. [It was so](bugs/served-backup-open-to-all.md) |
| Removed users and forgotten names return with a restore | A backup cannot know what came after it. The reference claimed otherwise, and was corrected |
| Revoked tokens work after a plain copy of a follower is promoted | Read, not run. That copy has the bytes of a survivor which stopped then, and tokens are promised to outlast a promotion. The runbook has the command that ends them |
| Datagrams: [panics](bugs/datagrams-no-recover.md), [a lost tail](bugs/datagram-close-drops-tail.md), [false acks](bugs/acks-trusted.md), [a failing socket](bugs/udp-read-spins.md) | Each showed on a simulated link |
| Stored patches depend on today's encoder | `TestStoredBundlesStillOpen` has golden patches, and fails if `EncodeNode` is changed by one bit of its output. The data of 49fb151c in `test/operations` has real patches in its logs |
