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

## Corner cases

These add to [the runbook](../docs/guides/runbook.md).

To keep reads going meanwhile, add `serve_without_proof = true` to the followers' files. They then answer with a
warning, and may show what has since been deleted. Remove it afterwards. A joined replica heeds the setting only once
every node that could be promoted has a record of that. So one that gets it or restarts while such a node is down goes on
refusing, and says `config`. One that heeds it does not leave by falling silent: unless the leader hears it stop, `wait`
counts it until you `forget` it, also after a promotion. Only data that was outside the cluster then, as a backup or a node
that had left, cannot know of it: stop such replicas before you promote that.

After the primaries' certificates are renewed for tokens, the new `ca.pem` has the same key, so it is good for every node.
Other nodes and clients need no change.

Joined replicas
leave the status after 10 s, so `RelayChainJoinedReplicasWereLost` reports them. It also fires if many were killed on
purpose; stop them with SIGTERM instead.

These add to [the page on security](../docs/reference/security.md).

`forget --undo` brings one back by its ID, or by a pattern that begins with `token.`. A token also ends
when its maker is removed, is no longer an admin, or gets a new password. If the maker is in the users file of a primary that is gone, a
promoted or new primary takes the token only if its own file has the same hash. One that does not take it ends it for all. Those that 9cc68fa made are not listed, and
have no maker.

Replicas that have joined stay, and each primary logs those that it admits, with the token's ID. Forget such a replica,
or a pattern such as `web.*`, to shut its key out, even after it has left.

Each primary's key file holds an **issuer**, a certificate that the authority signed and that signs for joining
replicas. Nodes accept an issuer's signature only for a replica whose name has a dot. A topology cannot give a follower
such a name, and the primary chooses the part after the dot, so a token cannot take another node's name. Nor does it get
a certificate for another machine's host, or for the host of a listed node, as it could behind the same NAT.

A token holds the primaries' addresses and the authority's certificate, and has an HMAC under the primaries' secret.
`join` sends it only to a node that TLS shows to be a primary. The replica makes its own key, which never leaves its
machine.

These add to [the guide to deployment](../docs/guides/deployment.md).

| | A joined replica |
|---|---|
| Name | is `--name` or the machine's, with a dot and a random suffix, as in `web.k3f9x2ab`. So many machines may give the same name |
| Upstreams | are those of the token's `--upstream`, or else the two relays that answer it first. Without relays it follows primaries |
| Address | is the one from which it reaches a primary, with the usual ports, or with free ones on loopback. `--host`, `--bind` and the port flags change that |
| Settings | are the defaults, but for the primary's `max_staleness`, `max_staleness_cap` and `discover`. `--set` changes any |
| Users | are the cluster's. On loopback it also lets `root` in without a password, if the primary does, as under `up` |
| Leaves | when it stops cleanly, or after 10 s of silence. It is then in no status. `wait` counts it, and log is held for it, until it is too stale to answer. It then joins again before it answers. Once the other nodes have recorded its `serve_without_proof`, it heeds that, and stays through any silence until you `forget` it |
| Returns | by itself if it was only cut off, and by the same command, with no token, if it was stopped. That takes up a new address. It is resynced if the log has passed it |

The machine must reach a primary's `http_port` once: one that the token names, or else one given by `--primary`.
Without `--dir`, `join` uses `./relaychain-replica`. With
`--no-serve`, `join` only writes the files, for the systemd unit to run. The replica's certificate names its host only
if that host resolves to the address from which the primary sees the request. Otherwise `join` says so, and clients that
check the name need a `client_facing_cert`.
