# The dashboard says what it does not know

## The problem

The page drew the last answer that it had, as if it were the present. It stayed "healthy" for 20 s on a paused node, showed
"1 of 1" and "lag 0 ms" on a cut-off replica, and gave 2.1 s for a replica that was 58 s behind, because it measured lag
from when the browser first saw a position. Two paused relays gave 124 findings that advised forgetting healthy nodes. No
alert fired for 40 lost nodes of 249: the rule averaged only the nodes that could be scraped, against a limit of a fifth.

## What was chosen

- **One picture, with its trust.** Panels get the cluster only while it is live, so none can forget to check. Its age counts
  from when the request was sent, and a timer redraws when no answer does. In Chromium, on real processes, a paused node
  showed after 2.3 to 2.4 s (three runs), a killed one after 0.5 s, and a paused leader after 2.6 s.
- **Lag from the entries' own times.** The leader adds only its clock to the status, and the page looks up the first entry
  that a node lacks. A fresh page gave 24 s for a replica that had been paused for 24 s. The leader could have worked lag out
  itself, which would be exact on any node. That was not built: it would read the log for each status and each scrape.
- **Causes on the server**, so that `relaychain status` gives the same advice. A silence is blamed on the highest silent
  upstream, unless it began well before that one's.
- **Patching in place of replacing.** About 40 lines keep focus, selected text and open lists. The page has no build step,
  so no framework was tried. At 250 nodes the tab was busy for 16% of the time.
- **Alerts from the leader's count**, by the upstream that each follower lists first. The one that it follows would move a
  failing region's nodes into other regions' counts.

## What looking at it showed

- The first version listed 245 of 250 nodes as lacking a change that was under a second old. That was true of their last
  reports and of no use. Nodes that were current at their last report are now only counted.
- With five updates listed for each run, a branch's creation and deletion lay below the edge of the table, which ended exactly
  between two rows and so looked complete.
- With discovery on, pausing relays no longer silences their replicas, which borrow other upstreams. Showing the blame for
  silence on real processes took `discover = false`.

## A second look, as the operator on call

Most of what was still wrong was in the status, not the page.

- **An election gave 24 to 30 false problems.** A new leader has heard nobody, and each such node was a fault. They are now one finding, `unheard`,
  and hatched. It is still not healthy, since nothing is known. My first version blamed a dead replica on its relay, which was only unheard;
  that showed for one frame on 253 real nodes, and in no test. A node is now a cause only once the leader calls it silent.
- **An election reset a dead node's silence,** and with it the worst lag. Putting silence in the roster would survive any restart, but the roster has no
  clock while the cluster is idle: it would take a Raft command every 5 s for as long as any node is down. The leader instead adds about 50 bytes for each
  silent member to what it tells the voters twice a second. Whole reports would be ten times that, on the links that carry commits, just when a region is lost.
  On 253 nodes, a replica's silence read 26 s before the leader was killed and 27 s after.
- **A dead voter made the healthy two look unreachable,** because a link's fault was filed under the node that reported it. It now names the other end.
- **A name blinked** in the list of nodes that lack a change, whenever the log was ahead of the leader's picture, which for a busy branch is half of the time.
- **A removed user saw "no answer".** The browser holds a 401 with a challenge back from the script while it prompts. The script's requests now get none.
- **The bar of a filling node** has no true denominator, since a node does not know the size of what it lacks. It uses the median disk of the whole nodes of its role,
  says "about", and is left indeterminate if there are none.

## Left open

After a restart of all primaries, the leader knows nothing of a node that is down, so that is grouped by kind, and alerts under no relay's name.

## Corner cases

These add to [the page on commands](../docs/reference/commands.md).

| The page says | Means |
|---|---|
| healthy | Every node has reported lately, and none has a fault or a lag of 2 s |
| problems | There are faults. They are grouped by the node that causes them |
| reports overdue, nodes late | There is no fault yet, but some nodes are late with their reports, or lag by 2 s or more |
| nodes not heard yet | The leader is new, or those nodes have just started |
| partial view | The node that serves the page cannot reach the leader, as in an election |
| no answer | The node that serves the page has stopped answering |
| not logged in | The node refuses your user or password. Reload the page to give another |

In the last three cases all nodes are hatched, and the figures read "unknown". The page resumes by itself.

The chart has the last hour, in steps of 10 s. It outlasts a reload and an
election, as silence does, but a primary that restarts forgets it. A silent node's place under its relay outlasts that too.

The arrow keys move within the map, and a tag is chosen as `refs/tags/NAME`. A choice looks like this in the address:
`http://HOST:7400/#node=replica-77&database=atlas&branch=edit&position=1207`.
