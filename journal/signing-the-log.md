# Signing the log

## The problem

A follower believed its relay, so [one relay's key could give it any history](bugs/relay-key-forges-history.md), users included. A relay hands
down five kinds of word: entries, snapshots, proofs, rules, and the answers to calls. Each had to become the primaries' own.

## Whose key

| Option | |
|---|---|
| Each voter's certificate | Voters would give one entry different bytes, and a follower would need every certificate that was ever renewed or removed |
| A key in the log or the configuration | An empty node has no log, and a new file on every node is a manual step of the upgrade |
| **An ed25519 key that follows from the primaries' secret** | It is the same on all voters, and after a renewal, a promotion or a restore. Every release has put that secret in the key files |

A follower learns the public half from the answer to its join, which a primary signs with its certificate. It never applied an entry
before joining, so it stores no key, and waits for nothing new.

## Entries

| Option | Cost |
|---|---|
| Hold entries back until a signed proof covers their hash | A round trip to the leader for each change |
| Sign only on the wire | A relay that restarts has no signatures. Each backlog would be read twice, or need the primaries |
| **Keep a signature in each entry** | 64 bytes, 20 µs on each voter, and 48 µs on each follower that has it from a relay |

The signature is outside the hash, like [the MAC](seals.md), since a voter replays writes after an upgrade that followers already have.

Old entries have none. To accept unsigned entries "up to some position" would let a relay forge just those. So a follower that meets one asks
the primaries for the hashes of the next 4,096 entries. If they have pruned those, the follower is below the floor, and takes a snapshot.

## Proofs

A signed head may be of any age, and clocks are never compared, so a proof must name something that the asker has just made up.

| Option | Cost |
|---|---|
| Pass every ask up | A signature at a voter for each `latest` read in the cluster |
| One ask with the list of all that wait | Each of n askers gets a list of n |
| **One ask with the root of their hash tree** | 16 bytes for each doubling of n, and as many asks as before |

Each ask of a relay covers all that still wait, so a lost one costs no more time than it did. An asker now also remembers its asks: it used
to take their time from the echo, which a relay could move.

## Snapshots

The signed entry has a digest of all refs, but that is two 64-bit sums, and a forger who may add refs can make sums agree.

| Option | |
|---|---|
| A digest that resists forgery | A new format for heads and entries, which old data lacks |
| Only voters give snapshots | All refs cross every far link for each replica, and some replicas reach no voter |
| **A voter attests the relay's position** | It works out the refs at that position from its log, and signs their SHA-256 with the head and its time. That is one more call up the tree, as for a join |

That call first had the usual limit of 30 s. Below a relay whose link was 10 s late each way, a new replica then never started. With 10 minutes it
is ready after 117 s, against 98 s at 49fb151c.

## The upgrade

Any way to follow an older relay is a way for a stolen key to pose as one. So the protocol has [a new version](one-protocol-version.md), and the
primaries are upgraded first and together.

## What a relay's key can still do

It can read all data and withhold anything. By false offers it can make its followers take a needless resync, or stop as forked until they
restart. It can hide a follower's reports, so that a joined replica stops counting for `wait`. None of that makes a node show a state that the
primaries never had, or one that is older than its bound.

A voter that copies old history from a relay after a promotion has nobody to ask for the date of the entry before it. It refuses times
before the first entry that it copied.

## Corner cases

### What is signed

- The primaries sign each entry, with an ed25519 key that follows from their secret. A follower learns the public half
  when it joins, and checks every entry that no voter has handed it. For the unsigned entries of earlier releases it asks
  a voter for their hashes. It checks a relay's snapshot against a voter's SHA-256 of the refs at that position.

A voter signs each proof together with a random **challenge** of the ask. A relay's challenge is the root of a hash tree
over those of the asks that wait at it, and each asker gets its path in that tree. So no relay can reuse a proof.

These add to [the page on security](../docs/reference/security.md).

| The key of a | Can | Cannot |
|---|---|---|
| replica | read all data; report for itself; pass a big commit or entries, as their origin or upstream signed them, to other replicas | give a node proofs or entries of its own, vote, write without a user's password, or report for another node |
| relay | also feed nodes, and pass on their reports and joins | vote, write without a user's password, stop the primary, make up an entry, a snapshot or a proof, or a report or a join of another follower |
| primary | do everything else, and read the passwords of mirrors' sources | make a certificate for a relay, a primary or a replica of the topology |

The primaries sign entries, proofs and the list of forgotten names, and attest each snapshot that a relay gives. So a
relay's key cannot give a follower a false history, false users or false freshness. A follower that is sent a forgery
reports `fork`, and takes another upstream. Until it is forgotten, such a relay can still withhold anything, repeat
reports, keep the floor down, and make its followers resync, or stop until they restart.

A follower signs its reports and joins, and the leader checks each that came through a relay. So a relay cannot end
another follower's hold, end a `wait` for it, or take its name.

A follower that has entries which the primaries lack stops them, because that is how a restored backup is caught. It
cannot do so with a lie, since it must show the entry's **MAC**: 8 bytes of HMAC-SHA-256 under a secret that only the
primaries' key files hold. Followers store and forward MACs without checking them. A report with a false MAC is logged
and ignored.

Certificates do not expire, so that a wrong clock cannot stop replication. If a follower's key is lost, run
`relaychain forget NAME`: each node refuses that name, and closes its connections, once the news reaches it from the
primary. The decision is in the log, so it outlasts a restart and a promotion, and is in every backup that is made after it. Followers leave a forgotten relay, even if they list it. Add the machine again under a new name.
