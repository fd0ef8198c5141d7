# Users travel as the names of refs

## The problem

Users were a file that an operator copied to each node. With 250 nodes some copy is always old, and a removed user went on reading there.
A removal has to reach every node as a deleted branch does, and stay through a snapshot, a restore and a promotion.

## Options

Only the last was built. The others were ruled out by reading the code.

- **A note of the primary group,** as mirrors have. Notes do not travel to followers, and a promoted replica would lose them.
- **A property whose commit holds the whole list,** as [the default branch](the-default-branch.md) is kept. This was the first plan. But a follower may show
  an entry before it has the chunks, so a login would depend on reading through, and a node that was cut off could not tell who had just been removed.
  The primary would read a chunk to judge a write. And the hashes would lie in a chunk, which Dolt's protocol serves by address.
- **One ref for each fact, with the fact as its name** (chosen). Every node has all refs at its position, whatever its `keep` and whichever chunks it lacks.
  No chunk holds a hash. An edit is an entry of a few changes, however many users there are. The store and the wire did not change.

The refs belong to a database named `/cluster`, which no client can name, and are properties, which the feed and the remote already left out.
The hashes are therefore in each node's log and ref files, and so in backups, as they were in each node's users file.

## Knowing that the policy is current

A statement asks for its user's rights twice: when it begins, and once its view is open. The second matters. A read with a minimum position, or any
read on a voter, waits in between, and would otherwise show a removed user what was written after the removal. The answer is cached by the node's
head, so it costs one comparison until the log moves, and then the look-up of one ref, the version. No goroutine watches the log, so there is no moment
at which a node has applied a removal and does not yet act on it.

At first the version's target was a new commit for each edit. Reading the code of promotion showed a flaw: it forces a ref back to its last whole commit. That could give the version
an earlier state while the other refs kept a later one, and a node that had cached the policy under that state would let a removed user in. Now every
ref has the same constant target, and an edit deletes and creates the version again, so that its incarnation names the policy.

An account is known by the incarnation of its password's ref. A write carries that number, so one that was under way cannot land after its user was
removed, nor pass for a new user of the same name.

## The node's own file

It stays, since somebody must be able to get in when the log cannot be written or the cluster's admin is lost. Its accounts are not copied into the log by
themselves: then deleting a line would no longer revoke anything, which the earlier releases promise. `user import` does it on request.

If a name is in both places, the cluster's account is tried first, so that an imported user gets the cluster's narrower grants. A version that first tried whichever
password the node remembered was dropped: it would have made a user's rights depend on who had logged in before.

A new user of the cluster has no rights unless `--role` is given. With the file's default, `user add bot` and one grant would have left the bot reading every database.

## An imported password that outlived its change

Trying the cluster's account first and then the file's, as above, let a leaked password in after `user passwd`: an import leaves the same hash in every node's file. Preferring the cluster's
while it exists is not enough, since `user remove` would then revive the oldest password. Recording each retired hash would spare a file's account that has another password, but grows with
every rotation, and knows nothing of changes made by earlier releases. So the rule goes by name, and a removal leaves one fact, `removed-user/NAME`. The way in for an emergency is a new name in the file.
