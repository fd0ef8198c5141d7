# Promotion goes forward

## A commit that everybody shows and nobody has

A follower shows an entry before its chunks have come. With the relays' links at 100 kB/s and a commit of 8 MB, the primary could be
lost while every follower was at position 6 and whole at 5. `promote` wanted a whole node, so it refused them all, for ever.

| Option | Why it was or was not taken |
|---|---|
| Go back to the last whole position | A later entry may be a delete that replicas have shown, and that branch would return. Every follower that is ahead would need a wipe |
| Move the incomplete refs back, and prune the log through that entry | A store with history must have every target of its log, and this keeps that true. But each follower would be resynced, each feed consumer would get 410, and `min_history` would be gone for the sake of one commit |
| The same, but excuse every target from before the epoch | No new format. A relay or voter that copies the log later would then fetch no old commits, and could not undo a delete |
| **The same, and the entry lists the lost commits** | Taken. Filling, backfill and `verify` skip exactly those. They are found by stepping from each epoch's first entry to the one before, so there is no note to keep or prune |

These were weighed by reading, and only the last was built. The list is needed besides the changes, since a change names only a ref's
last lost commit: not those before it, nor those of a branch that has since been deleted.

Three things were not expected:

- The only survivor with the commit may be a replica, which served chunks only to its siblings. It now serves them to any node.
- A rename is a delete and a create. By the plain rule, a branch that was renamed after a lost commit "had none", and would be deleted with
  all its history. The way back now follows the rename.
- Opening a replica's directory as a primary's drops its log, and that log is what says where a ref was before. The promotion now opens
  the directory as it is.

A feed consumer that asks for the rows of a lost commit gets 409, since nobody can list them.

## Two promotions, one number

Relay 1 was promoted and lost, and then relay 2, which never heard of that. Both began epoch 1, at the same position. A feed consumer went
on with 200 and the wrong rows, and a replica of the first stopped the second as contradicted.

| Option | Why it was or was not taken |
|---|---|
| Keep counting, and add a random identity | Consumers send only `epoch`, so those that follow the manual would gain nothing |
| A count in the high digits, and chance in the low ones | Unique, but it cannot say which of two promotions replaces the other. Promote twice, lose that node and promote once elsewhere, and a stray replica still stops the live primary |
| **The time in microseconds** | Taken. It fits a JSON number, and the later promotion has the higher one |

Identity does not rest on the clock. If that is behind the known epochs, the number is drawn at random above them. A clock that is wrong by more
than the time between two unrelated promotions gives the wrong order, which stops the primary and mixes nothing.

"The epoch before" was the number less one, so an epoch now records its parent. That also shows a fork after the log has been pruned: an epoch
between a parent and its child is no ancestor. Entries after a promotion grow by 7 bytes, and by 14 after a second.
