package follower_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// forge adds an entry to a relay's store alone, and signs it with a secret unless that is nil.
func (n *node) forge(secret []byte) {
	commit := n.origin.graph.Tree(chunktest.Shape{})
	(&origin{t: n.origin.t, store: n.store, secret: secret}).set("forged", commit.Root, commit.Chunks)
}

func TestAFollowerTakesNoEntryThatOnlyItsRelayMade(t *testing.T) {
	t.Parallel()
	for name, secret := range map[string][]byte{"unsigned, as by an earlier release": nil, "by another key": []byte("guess")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newOrigin(t)
			relay := o.start("relay", status.Relay, o.address)
			leaf := o.start("leaf", status.Replica, relay.address)
			o.create("main", 1)
			leaf.requireCurrent()

			relay.forge(secret)
			eventually(t, func() bool {
				return leaf.store.Head().Mark == relay.store.Head().Mark || leaf.has(status.Fork)
			}, "the leaf judges the entry")
			require.Equal(t, o.store.Head().Position, leaf.store.Head().Position, "the leaf has the relay's own entry")

			leaf.Reconfigure(settings(relay.address, o.start("sound", status.Relay, o.address).address))
			o.create("true", 2)
			leaf.requireCurrent()
		})
	}
}

func TestAFollowerTakesNoSnapshotThatOnlyItsRelayMade(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	o.create("main", 1)
	liar := o.start("liar", status.Relay, o.address)
	liar.requireCurrent()
	liar.Reconfigure(settings())
	liar.forge(nil)

	leaf := o.start("leaf", status.Replica, o.address)
	leaf.requireCurrent()
	require.Error(t, leaf.TakeSnapshot(t.Context(), liar.address, 1))
	require.Equal(t, o.store.Head(), leaf.store.Head())
}

func TestUnsignedEntriesOfAnEarlierReleaseCrossRelays(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	secret := o.secret
	o.secret = nil
	o.create("first", 1)
	relay := o.start("lower", status.Relay, o.start("upper", status.Relay, o.address).address)
	leaf := o.start("leaf", status.Replica, relay.address)
	leaf.requireCurrent()
	leaf.stop()
	o.create("old", 40)
	o.secret = secret
	o.create("new", 3)
	leaf.run(relay.address)
	leaf.requireCurrent()
	require.False(t, leaf.has(status.Resynced))
}

func TestUnsignedEntriesThatOnlyARelayStillHasAreSkippedByASnapshot(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	o.secret = nil
	o.create("first", 1)
	relay := o.start("relay", status.Relay, o.address)
	leaf := o.start("leaf", status.Replica, relay.address)
	leaf.requireCurrent()
	leaf.stop()
	o.create("old", 5)
	relay.requireCurrent()
	o.steer(func(r *protocol.Route) { r.Rules.Floor = 6 })
	collect(t, o.store, 6)
	leaf.run(relay.address)
	leaf.requireCurrent()
	eventually(t, func() bool { return leaf.has(status.Resynced) }, "the leaf says that it skipped entries")
}

// The frames of the service "follow" that a meddler changes.
const kindOffer, kindProof peer.Kind = 2, 3

// meddler has a relay's key. It passes all on between the origin and its callers, but for what its functions change.
type meddler struct {
	offer func(*protocol.Offer)
	proof func(*protocol.Proof)
	// reply sees what comes down in the other services.
	reply func(service string, body []byte) []byte
}

func (m meddler) serve(o *origin) (address string) {
	credentials := o.cluster.Node(o.t, "meddler", status.Relay)
	server := peer.NewServer(credentials, quiet)
	for _, name := range []string{"follow", "join", "landing", "cluster", "attest", "date", "hashes", "bulk", "read", "snapshot"} {
		service := peer.Service{Name: name, Servers: peer.Distributors, Callers: peer.Everyone}
		server.Handle(service, func(ctx context.Context, below *peer.Conn) error {
			above, err := credentials.Dial(ctx, o.address, service)
			if err != nil {
				return err
			}
			var upwards sync.WaitGroup
			defer upwards.Wait()
			defer below.Close()
			upwards.Go(func() {
				defer above.Close()
				for kind, body, err := below.Receive(); err == nil && above.Send(kind, body) == nil; {
					kind, body, err = below.Receive()
				}
			})
			for {
				kind, body, err := above.Receive()
				switch {
				case err != nil:
				case name == "follow" && kind == kindOffer && m.offer != nil:
					err = sendChanged(below, kind, body, m.offer)
				case name == "follow" && kind == kindProof && m.proof != nil:
					err = sendChanged(below, kind, body, m.proof)
				case name != "follow" && m.reply != nil:
					err = below.Send(kind, m.reply(name, body))
				default:
					err = below.Send(kind, body)
				}
				if err != nil {
					return err
				}
			}
		})
	}
	address, _ = peertest.Serve(o.t, server)
	return address
}

func sendChanged[T any](conn *peer.Conn, kind peer.Kind, body []byte, change func(*T)) error {
	value, err := peer.Decode[T](body)
	if err != nil {
		return err
	}
	change(&value)
	return peer.SendValue(conn, kind, value)
}

func TestARelayCannotMakeAFollowerSeemCurrent(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(proof *protocol.Proof, old protocol.Proof){
		"an old head":  func(p *protocol.Proof, old protocol.Proof) { p.Head = old.Head },
		"an old proof": func(p *protocol.Proof, old protocol.Proof) { old.Ask = p.Ask; *p = old },
		"an old proof and challenge": func(p *protocol.Proof, old protocol.Proof) {
			p.Ask.Challenge, p.Head, p.Signature = old.Ask.Challenge, old.Head, old.Signature
			p.Ask.Shown, p.Pending = 0, old.Pending
		},
		"a later time of the ask": func(p *protocol.Proof, _ protocol.Proof) { p.Ask.At += time.Hour },
		"no pending write":        func(p *protocol.Proof, _ protocol.Proof) { p.Pending = false },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newOrigin(t)
			o.create("main", 1)
			var first atomic.Pointer[protocol.Proof]
			var lies atomic.Int32
			leaf := o.start("leaf", status.Replica, meddler{proof: func(p *protocol.Proof) {
				if first.CompareAndSwap(nil, new(*p)); p.Pending {
					lie(p, *first.Load())
					p.Ask.Shown = min(p.Ask.Shown, p.Head.Position)
					lies.Add(1)
				}
			}}.serve(o))
			leaf.requireCurrent()
			o.stillLanding.Store(true)
			o.create("later", 1)

			// A bound that no earlier proof meets.
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			answered := make(chan error, 1)
			go func() {
				view, err := leaf.Read(ctx, repo.Need{MaxStaleness: time.Nanosecond})
				if err == nil {
					view.Release()
				}
				answered <- err
			}()
			eventually(t, func() bool { return len(answered) > 0 || lies.Load() > 2 }, "the leaf asks again")
			cancel()
			require.ErrorIs(t, <-answered, repo.ErrStale)
		})
	}
}

func TestARelayCannotRepeatAnAnswerOfThePrimaries(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	o.create("main", 1)
	var replies sync.Map
	leaf := o.start("leaf", status.Replica, meddler{reply: func(service string, body []byte) []byte {
		if service != "landing" && service != "cluster" {
			return body
		}
		first, _ := replies.LoadOrStore(service, body)
		return first.([]byte)
	}}.serve(o))
	leaf.requireCurrent()
	for _, check := range []require.ErrorAssertionFunc{require.NoError, require.Error} {
		_, err := leaf.AwaitLanding(t.Context())
		check(t, err)
		_, err = leaf.Cluster(t.Context())
		check(t, err)
	}
}

func TestARelaysOwnRulesHideNoForgetting(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	o.create("main", 1)
	liar := meddler{offer: func(offer *protocol.Offer) {
		offer.Route.Rules.Version, offer.Route.Rules.Floor, offer.Route.Rules.Forgotten = 1<<60, 1, nil
	}}.serve(o)
	leaf := o.start("leaf", status.Replica, liar)
	leaf.requireCurrent()
	require.Zero(t, leaf.Floor())

	leaf.Reconfigure(settings(liar, o.address))
	o.steer(func(r *protocol.Route) { r.Rules.Forgotten = []string{"meddler"} })
	eventually(t, func() bool { return leaf.has(status.Forgotten) }, "the leaf shuns the forgotten relay")
	eventually(t, func() bool {
		return slices.ContainsFunc(leaf.Status().Problems, func(p status.Problem) bool {
			return p.Kind == status.Forgotten && p.Upstream == liar
		})
	}, "its finding is about the relay, and not itself")
}

func TestTheTimeOfASnapshotIsThePrimaries(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	o.create("main", 40)
	type header struct {
		Head  reflog.Head
		Notes map[string][]byte
		Start transfer.LogStart
	}
	leaf := o.start("leaf", status.Replica, meddler{reply: func(service string, body []byte) []byte {
		h, err := peer.Decode[header](body)
		if service != "snapshot" || err != nil {
			return body
		}
		h.Start.UnixMicro, h.Notes = 1, map[string][]byte{"planted": {1}}
		h.Head.Setbacks = reflog.Setbacks{{Since: 3, Next: 5}}
		body, _ = cbor.Marshal(h)
		return body
	}}.serve(o))
	leaf.requireShown()
	own, origins := leaf.store.View(), o.store.View()
	defer own.Release()
	defer origins.Release()
	require.WithinDuration(t, origins.TimeAt(40), own.TimeAt(40), 0)
	require.Nil(t, own.Note("planted"))
}

func TestALinkIsReadWhileThePrimariesAreAskedAboutAnUnsignedEntry(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	o.create("main", 1)
	var asked atomic.Int32
	withheld, answer := context.WithCancel(t.Context())
	defer answer()
	upstream := meddler{reply: func(service string, body []byte) []byte {
		if service == "hashes" {
			asked.Add(1)
			<-withheld.Done()
		}
		return body
	}}.serve(o)
	leaf := o.start("leaf", status.Replica, upstream)
	leaf.requireCurrent()
	leaf.stop() // so that one answer covers both entries
	o.secret = nil
	o.create("old", 2)
	leaf.run(upstream)
	eventually(t, func() bool { return asked.Load() > 0 }, "the leaf asks")
	o.steer(func(r *protocol.Route) { r.Rules.Floor = 1 })
	eventually(t, func() bool { return leaf.Floor() == 1 }, "the leaf hears an offer meanwhile")
	answer()
	leaf.requireCurrent()
	require.EqualValues(t, 1, asked.Load(), "the first question was given up")
}

func TestNoBacklogIsAskedForAgainWhileThePrimariesAreAskedAboutIt(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	o.create("main", 1)
	var asked atomic.Bool
	var offer atomic.Pointer[protocol.Offer]
	withheld, answer := context.WithCancel(t.Context())
	defer answer()
	leaf := o.start("leaf", status.Replica, meddler{offer: offer.Store, reply: func(service string, body []byte) []byte {
		if service == "hashes" {
			asked.Store(true)
			<-withheld.Done()
		}
		return body
	}}.serve(o))
	leaf.requireCurrent()
	o.secret = nil
	o.create("old", 2)
	eventually(t, func() bool { return asked.Load() && offer.Load().Sent > leaf.store.Head().Position }, "the leaf asks")
	first := offer.Load().Subscription
	require.Never(t, func() bool { return offer.Load().Subscription != first }, 3*protocol.HeartbeatInterval, protocol.TickInterval)
	answer()
	leaf.requireCurrent()
	o.steer(func(r *protocol.Route) { r.Rules.Floor = 1 })
	eventually(t, func() bool { return leaf.Floor() == 1 }, "the leaf hears a later offer")
	require.Equal(t, first, offer.Load().Subscription, "it is sent again")
}

func TestNoBacklogIsAskedForAgainWhileThePrimariesCannotBeAsked(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	o.create("main", 1)
	var asked atomic.Int32
	var offer atomic.Pointer[protocol.Offer]
	leaf := o.start("leaf", status.Replica, meddler{offer: offer.Store, reply: func(service string, body []byte) []byte {
		if service == "hashes" && asked.Add(1) <= 2 {
			return []byte("no answer")
		}
		return body
	}}.serve(o))
	leaf.requireCurrent()
	first := offer.Load().Subscription
	o.secret = nil
	o.create("old", 2)
	leaf.requireCurrent()
	require.Greater(t, asked.Load(), int32(2))
	require.Equal(t, first, offer.Load().Subscription, "it is sent again")
}

func TestAFullLinkDropsNoBacklogWhileThePrimariesCannotBeAsked(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	o.create("main", 1)
	leaf := o.start("leaf", status.Replica, meddler{reply: func(service string, body []byte) []byte {
		if service == "hashes" {
			return []byte("no answer")
		}
		return body
	}}.serve(o))
	leaf.requireCurrent()
	o.secret = nil
	o.create("old", 1)
	records, err := o.store.Records(leaf.store.Head().Position, 0)
	require.NoError(t, err)
	isKept, err := leaf.KeepsOnAFullLink(t.Context(), records[0])
	require.NoError(t, err)
	knownbug.Open(t, "unsigned-backlog-is-sent-again-in-outage", "must be sent again", func(t require.TestingT) {
		require.True(t, isKept, "it is dropped, and must be sent again")
	})
}
