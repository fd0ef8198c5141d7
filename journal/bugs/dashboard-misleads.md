# The dashboard can blame a sound link, and has small faults

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test in Chromium, at 10173b19.

**How it shows.** The lag itself is right: it showed 404 to 416 ms where SQL measured 404 to 417.

| Steps | What happens |
|---|---|
| Under writes, stop a replica for 0.5 s in every 2 s, or pause a relay for 24 s | A sound link is blamed, and stays as the hour's peak |
| Delay a link by 400 ms, and kill another replica | The dead one takes over the figure, the chart and the peak |
| Restart a primary, and let it lead | The hour's history shrinks without a notice, though the other primaries have it |
| Add 400 ms each way to a live link, and open that node | Its round trip is 14 ms, and 104 after three minutes |
| Show a branch that is written six times a second | It is "reported on 1 of 15 nodes", or "newer than the nodes' last reports" |
| Press Tab every 0.7 s while "Now" or "Peak" names one node twice | The focus never moves on |
| Log in with a wrong password, or as a user who has only grants | Raw JSON |
| Type a branch's name, and choose a node | The text is erased |
| Press Escape in a node's details | They stay open |
| Copy the position "1,162" into `#position=`, `wait` or `log --after` | "not a position" |
| Log in as a `monitor` | "access denied", beside a form that can do nothing. A user who is lowered to that role keeps the rows on the page |

**Cause.** `blame` in `model/lag` takes for the link's what a node's own delay does not explain, and that is a median, which hides a stall. The cluster's lag names only the worst
node. Two links to one node share a `data-key`, so each drawing moves them. `followAddress` fills the fields at any change of the address. The other rows were not traced.

**Fix.** None was tried. For the blame, a node would have to report its worst own delay too.

**Test.** `TestAReplicaThatStandsStillNowAndThenIsBlamed` in `internal/model/lag` has the expected failure for the stopped replica, from made-up reports.
`TestTheDashboardIsEasyToHandle` in `internal/node/httpapi` has those for the focus, the erased text and Escape. The other rows have no test.
