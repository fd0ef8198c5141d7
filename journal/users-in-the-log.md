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

## Corner cases

These add to [the page on security](../docs/reference/security.md).

Each change prints its position, which `relaychain wait` takes. From that position on, a user who was removed or has a
new password can land no write, and a node refuses that user's open sessions, feeds and Dolt downloads; only a statement
or a file that has begun is finished, and a session that has taken named locks is closed. A node that is cut off applies the users that it last had to
[the reads that it still answers](../docs/reference/sql.md#stale-nodes). Past that limit it also refuses their open transactions, their clones, and all that needs an admin.
One that has no data yet knows only its own accounts.

A primary catches up before it heeds an admin. If it cannot, it takes no password for a command that changes the cluster,
except for `promote` from [its own accounts](../docs/reference/security.md#a-nodes-own-accounts), if it has data and hears from no leader. An account
that was imported gets only the plan, since the cluster may have ended it. So add the account for emergencies after
`user import`, or stop the node and promote it with `--config`. `voter vouch` takes any admin of its own users file.

Each entry names its user, in `relaychain_log.user` and in the change feed. A mirror's entries have `(mirror)`. A
resync, the cluster's own entries and those of earlier releases have none.

An imported account has the cluster's rights, in open sessions too.
An imported password stops working in every file when the cluster changes it or removes its user, on each node that has
that entry, and `user import` skips it from then on. Any other account of
the same name stays, and the cluster's is tried first.

`relaychain status` names each node whose file has an account that the leader's lacks, or has with
another role or password. A node that needs no accounts takes a file of the line `format = 1` alone.

A node takes up a change to its file within about a second, in open sessions too. While it cannot read the file, none of
those accounts gets in. If the file has a mistake in it, the node adds and changes no account, but still removes those
that the file leaves out. If the file cannot be parsed, an account stays only if its name and hash are still in the
file, outside comments.

Other accounts on the machine cannot read a data directory or a backup, even if the directory was made beforehand.
Commands keep the owner and mode of a file that they replace. What root creates in a node's directory goes to the
directory's owner.

A node hashes at most two guesses at once, and
remembers a right password, so guessing cannot slow those who have logged in before.

A web page in the operator's browser cannot drive or read a loopback node. The node refuses a `Host` that is not
loopback or its own `host`, and requests that the browser marks as coming from another site. The dashboard loads nothing
from elsewhere.

Without TLS, the password is encrypted with an RSA key that the node makes at each start, and that the client asks for.
