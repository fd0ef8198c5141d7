# Joining with a token

## The problem

Each replica needed an entry in the topology and a run of `init` beside the authority's key. Fifty that were started and removed stayed
`silent`, held the floor for a week and timed out `wait`, until each was forgotten by name, which left fifty names in every route for good.

None of the choices below was close enough to build twice. They were decided by what each could not do.

## Who signs

| Option | Outcome |
|---|---|
| The authority's key on the primaries | It could then make primaries. Ruled out |
| A primary's own certificate signs, by a rule of ours | Needs no step on old clusters. But MySQL and HTTPS clients would refuse every joined replica, as that certificate is no authority |
| A second root for replicas | Every node and client would need it before the first join, and it is one more file to lose |
| **An intermediate in each primary's key file** | Clients verify it with `ca.pem` as usual. An added or promoted primary gets one with its key, as it gets the group's secret, so there is no new file or setting |

I had assumed that old clusters would only need the intermediate. Their root has a path length of zero, which forbids one. `init --renew` therefore signs the
root again with the same name and key, so all that it issued stays valid. Nodes check the two signatures apart, which is also where they limit
an issuer to replicas, so only the primaries and the verifying clients need new files, and not 250 nodes.

X.509 cannot say "replicas only" to a client, which looks at host names. A token would have bought a certificate for a primary's host, and with it the passwords
of clients that could be diverted. Refusing the hosts of listed nodes would miss a load balancer's name, and stop a replica on a primary's machine. So a
certificate names a host only if that resolves to the caller's address. Otherwise the replica still joins, and is told.

## The name says what it is

Checking a requested name against the roster is not enough: a listed node that has not started yet is in no roster. So joined names have a form that
listed ones cannot have, a dot and a suffix that the primary draws. That one rule lets every node refuse an issuer's signature on any other name, lets a
group of machines share one command line, and tells the roster who leaves by itself. A flag would have needed a new field in the roster's stored members,
in joins and in reports, and relays would have had to vouch for it.

The price is that nobody chooses a whole name.

## Tokens are not stored

A token is its expiry, the primaries' addresses and the root certificate under a MAC: about 650 characters. A fingerprint in place of the root would make it 200,
but needs a handshake of our own. A table of tokens would need pruning, and a Raft command for each. Revoking came free: a token's ID has the form of a joined
name, so `forget` takes it.

A joined replica gets no copy of a users file, which nobody would remember to update. `token` refuses while the cluster has no users of its own.

## Leaving

A departure names the start number, so one that is applied late cannot remove a process that has started since. A leader that was paused counts silence
afresh. Ten seconds outlasts a change of upstream, and being wrong costs little: the next report enrols the replica again.

Leaving hid a failure. A lost region of joined replicas is gone from the status long before the alert on regions has waited its minute. The leader now counts
those that leave by silence, and another alert watches that.

## Figures

Beside 250 nodes on one busy 32-core machine, with a tiny database, three runs of `join` took 162, 152 and 127 ms from the start of the process to the first
row read by `mariadb`. With 40,000 branches and 362 MB on each relay, at a load average of 185, they took 99, 117 and 115 ms: the replica reads
through while it copies. All of this was on loopback; over a real link, add its round trips. With the primary that made the token dead, the next is asked after a second.

## A first upstream that is dead

A follower learns whom it may borrow from its first upstream. So a replica that joined just after its relay had died never served, although it had just spoken
to a primary. Listing that primary as a last upstream would have made it the second feed of every joined replica. Saving it in the data directory would have lost it
with the next wipe. `join` writes the voters into the replica's file instead, under the key that primaries have, and they count only until the leader's list has come.
