# The editor keeps its edits

**Problem.** The origin made new nodes from old ones and its edits, forgot how, and then compared both trees to write the patch.
Packing was 1.8 s of the 8.0 that a lone voter spent on 450 changesets, and 7 ms of the 32 that an edit of 1,750 rows took on 32 cores.
[Two](trees-and-patches-at-the-origin.md) [earlier](the-serial-path-at-the-origin.md) entries had left it so.

## The design

The editor and the merger give each node a **lineage**: which runs of its entries came from which old node. It travels with the chunk into
the stage. The packer turns runs into steps, and finds the new children of an inner node between its runs.

| Option | Judgement |
|---|---|
| The editor writes finished scripts | Not built. It cannot know which nodes are final, nor which a receiver has. Parts are spliced, a transaction may build twice, and the head may move |
| The editor resolves its lineages through its own earlier nodes | Not built. It would mend splices, and not the other two |
| **The packer resolves them** | Chosen. One rule serves all three |

- A source counts only once it is found among the children of its parent's sources, so the old target reaches it.
- A source that is not found, but is new and has a lineage, is replaced by the runs that it came from, for up to six generations.
- Any other node is compared as before. These are roots, the nodes of pushes, forwarded transactions and imports, and those that both sides of a replay changed.
  So the comparing stays, and nothing could be deleted.
- A lineage is never trusted. The walk compares the children that it passes over, and each script is still run. `TestAWrongLineageCostsOnlyBytes` spoils them at random.

An old test found my one fault. A merge that goes row by row uses the editor, whose lineage calls the other side's rows new, so it sent them
again: three times the bytes. Such a node is now compared.
