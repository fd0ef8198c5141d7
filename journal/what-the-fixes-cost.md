# What the fixes cost

`9cc68fa` and `66ed37d` were run in turn, three times each, on one virtual machine with 32 cores. Nothing was tuned afterwards. Each
command is `relaychain bench --system relaychain --json` with a `--dir` of its own, and the first run of each also prepared the data.

| | Flags | 9cc68fa | 66ed37d |
|---|---|---|---|
| Lag to the last of 240 replicas, median, ms | `--warmup 5s --changes 4/s --duration 50s` | 13, 11, 27 | 15, 38, 15 |
| The same, p99 of 200 samples | | 33, 20, 215 | 204, 159, 150 |
| Its queries, p99, ms | | 4, 3, 64 | 1,371; 117; 29 |
| Point queries a second and core | `--scenario reads --data 200MB --duration 12s --warmup 2s` | 21,433; 22,665; 23,410 | 16,722; 18,684; 16,373 |
| Ranges | | 14,331; 16,123; 16,749 | 11,712; 12,415; 11,207 |
| Lookups by an index | | 12,000; 13,926; 15,203 | 9,968; 11,075; 10,115 |
| Changes a second | `--scenario writes --data 200MB --backlog 20000` | 4,141; 7,706; 8,185 | 7,571; 5,340; 3,235 |
| Seconds for which its cores waited for the host's | | 177, 1, 436 | 383, 668, 463 |

No run had a violation, a refused read or a failure.

Reads per core are about a quarter lower, in every run. The cause was not traced. The host was contended in all three runs of the newer
program, and the older one's most contended run had as much lag, so these runs say nothing sure about lag or writes: a tail that is
several times longer is not ruled out. What the slower plans of joins cost was not measured here.
