# Reading the tree as a newcomer

A model that had written none of the code read the product's source at 6606ed8, then followed the docs on a nine-node cluster with
`mariadb`, `curl` and Dolt 2.3.0. It also read the simulator, the checker and the benchmark, and found no fault there. It did not read the tests.

The replication core gave up almost nothing: its races have simulators. The faults were at the edges, where no simulator goes, and most
came from asking what a guard does when its *question* fails, or what two callers do at once.

## Found and fixed

Each has a test that fails without its fix.

| Fault | How it showed | Fix |
|---|---|---|
| `promote` took a node that refused the password for one that was down. So with the password left out, `--yes` went ahead beside a working group. | No objection after a 401 | Only a failure of the network counts as down; any other needs `--force` |
| Logins that arrived before the first had been hashed each waited to be hashed, two at a time, for at most 5 s. That is a connection pool meeting a restarted node. | 832 of 1,000 right passwords refused | Look at the remembered password again after the wait |
| bbolt panics on a bad page, so damage to the roots kept for Dolt clients ended the node at every Dolt call. A flipped byte in a chunk failed clones until a restart. | Panics, and SIGBUS on a short file | Catch both, drop the file and make the roots again |
| Dolt checks "not the last branch" against the root that it read, and pushes to different refs both succeed here. Two deletes removed the last two branches, and a tag alone created a database. | With one such database, every user's queries of `information_schema` failed | A push guards a surviving branch, as `dolt_branch('-D')` does |
| A push could create a database named `information_schema`. | It was listed twice | The name is refused |
| The download of an interrupted mirror stayed for ever if another voter finished the copy. | By reading | It goes after a week |
| `wait` took the leader's position, which can be behind a write that another voter has confirmed. | By reading | It takes the higher of that and the asked node's |

bbolt has no checksums on its pages, so catching its panics is not a proof: a flipped pointer that makes a cycle would still overflow the stack.
Its list of free pages is now saved with each commit, since it otherwise rebuilds the list on a goroutine whose panic cannot be caught.

## Found in other parts

| Fault | How it showed | Outcome |
|---|---|---|
| ``UPDATE t JOIN `db/other`.t AS o ... SET t.a = ...`` committed to the other branch, and so did a joined `DELETE`. Dolt 2.3.0 does the same. | On the cluster | Fixed in 11c6bae |
| Each voter has its own `AUTO_INCREMENT` counter, where the docs said that branches share one. | Two voters gave id 1, and the merge clashed | The docs now say so |
| Every start of a follower began its hold afresh, so one in a restart loop would hold the floor for ever. | By reading | Fixed in 7d8e331 |
| A failing mirror shows only in the leader's own status; any other node says "No problems". | On the cluster | The docs now say so |

## What gave nothing

- **Dead code.** `deadcode` found no function that neither a command nor a test reaches.
- **Repeats.** Of 73 pairs of like passages, nearly all were lists of imports or constants. The one cache that was written twice, of
  compression dictionaries, was not among them: it was found by reading.
- **Files as people save them.** 29 variants each of a configuration and a topology, 28 of a users file and 70 of a CSV file: none was
  misread, and each refusal named its cause.
