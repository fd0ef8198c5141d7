# Small faults of the dashboard

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run trial of db34dfc in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A joined replica that had left came back as a problem for 10 s when `min_history` was lowered | That shortens the leader's interval. The wait under the old one then looked like a pause of the leader, after which all silence is counted afresh | The tracker allows for the earlier interval |
| The floor named a replica that had left | It holds the floor while it could still answer reads | The page and `status` say that it has left |
| A name such as `ed*` read as an outage, and was asked for without end | Every refusal was tried again | 400 and 403 are final, and shown as the answer |
| Closing a node's details by keyboard dropped the focus | The focused link was removed | The focus returns to the node |
| On a phone the details covered the node, and headings did not line up | Only the details were scrolled to, and rows wrapped freely | The node is scrolled to as well, and rows share a grid |
| An empty list of changes was blank, and `keep` was never shown | | The list says so, and reports carry the first patterns |

**Test.** `TestLowerLimitsBringNoReplicaBackThatHasLeft` in `internal/replication/roster`, and `details_test.go` and
`login_test.go` in `internal/node/httpapi`, which drive Chromium. They were seen to fail without the fixes.

**Cost.** A report of a node that keeps only a part has up to four of its patterns.
