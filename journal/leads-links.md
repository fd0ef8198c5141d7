# Leads on delivery between nodes

Each is a single run on four cores of a busy machine, so the figures are rough. The mix is of map edits, on real packets with a round trip of
80 ms, 100 Mbit/s and 1% loss. The tree has 21 nodes.

| Lead | What was run | Outcome |
|---|---|---|
| An entry overtakes a resync | That order, forced in the simulator | [The cause is shown](bugs/resync-overtaken-by-entry.md), and its fix holds |
| Slow restarts | A relay paused at each moment of a replica's start, in the simulator | [A bug](bugs/slow-restart-unexplained.md), now fixed |
| [A p99 of 12 s at 350 changes a second](a-stall-is-not-a-slow-link.md) | 3,500 changes of the mix at that rate, over one link | Not seen: 1.9 s at d7880a28 and 0.9 s now, with no failure. Its cause was not found |
| [A lag of 16 s at 100 a second](bugs/t4-lag-under-mixed-changes.md) | 1,000 changes of the mix, over one link and in the tree | One link: a p99 of 0.26 s. The tree: 9.6 s, with no failure. There the cores were short: the run took 72 s of CPU, and confirmations alone 9.2 s. At 25 a second it was 0.6 s |
| ["Bad connection" beside a big commit](bugs/q35-bad-connection-during-import.md) | The benchmark's import of 520 MB, with 4 replicas behind 200 Mbit/s | None of 1,400 small writes failed, and the slowest took 134 ms. The first sighting had 240 replicas on real machines |
