# Words of the code

The code and this journal use these words. [The glossary](../docs/architecture.md#glossary) has the common ones.

| Word | Means |
|---|---|
| announcement | the notice that a shipment is on its way, before its entry exists. Followers then **prefetch** it |
| brake | the pause after a write while most relays are behind |
| census | a database's record of the highest generated keys on all its branches |
| decision | an entry that records a forgotten name, a token, a waiver, a mirror or how long the log is kept |
| distributor | a node that others can follow: a voter or a relay |
| farewell | what a voter that stops in order leaves with another, so that it can restart while the third is down |
| fence | the command that voids a voter's **tickets**, each of which is one attempt at a write by one **run**, or process, of that voter |
| hearing | the voters' wait for followers after they have all started |
| hole | the positions that a promotion skips. They are never used |
| home | a replica's first listed upstream. One that is clearly further away is **far** |
| landmark | a commit that a merge must read. Each other one names the nearest |
| lineage | which table and column of one commit is which of another, as worked out from the commits between |
| lull | a moment in which voters put off deletes, so that a creation is not starved |
| MAC | 8 bytes in an entry, which prove to the primaries that they made it |
| milestone | a voter's last applied Raft entry, kept outside its data, on disk and in memory |
| notebook | a node's file of the subtrees that it has checked |
| order | the number that decides a simulated test's run |
| opening | the chunks of an entry that is shown already, while they are being made from its patch |
| path | the datagrams between two nodes, which all their connections share. Its **gauge** estimates the link's capacity |
| premise | a condition on which the leader takes a write that has passed no read barrier |
| recipe | the plan that a session keeps for writes of one **shape**, which is a statement without its constants |
| seal | bytes in a table that name the trees which need no check |
| signpost | the address of a new node in a bundle, so that its parent can be made without it |
| sketch | what idle cores have worked out ahead for one row of a long write; of a **foregone** row, all its edits |
| spool, stage | a file of bytes that pass through a node; chunks that have arrived but do not count as present yet |
| standby | an idle link that a relay keeps measuring, since it may become its short cut |
| tenure | the time for which one voter keeps the named locks |
| waiver | the decision that records a joined replica which may answer for longer than the others |
| write barrier | what keeps a collection from removing a chunk that a writer builds on |
