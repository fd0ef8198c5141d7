package follower

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

// notary signs what a voter's Source says, so that followers need not trust the relays that pass it on.
type notary struct {
	Source
	store       *store.Store
	credentials *peer.Credentials
	signer      *reflog.Signer
	// rules are the latest that were signed.
	rules atomic.Pointer[protocol.Rules]
	// attesting guards attested, the latest attestation. A crowd of new followers thus takes one core.
	attesting *semaphore.Weighted
	attested  *transfer.Attestation
}

func newNotary(source Source, st *store.Store, credentials *peer.Credentials) *notary {
	return &notary{
		Source: source, store: st, credentials: credentials, signer: reflog.NewSigner(credentials.GroupSecret),
		attesting: semaphore.NewWeighted(1),
	}
}

func (n *notary) Route() (protocol.Route, <-chan struct{}) {
	route, changed := n.Source.Route()
	rules, last := route.Rules, n.rules.Load()
	if last == nil || last.Newer(rules) || rules.Newer(*last) || !slices.Equal(last.Forgotten, rules.Forgotten) {
		rules.Signature = n.signer.SignClaim(rules.Claim())
		last = &rules
		n.rules.Store(last)
	}
	route.Rules = *last
	return route, changed
}

func (n *notary) Answer(ctx context.Context, ask protocol.Ask) (protocol.Proof, error) {
	proof, err := n.Source.Answer(ctx, ask)
	if err == nil {
		proof.Signature = n.signer.SignClaim(proof.Claim())
	}
	return proof, err
}

func (n *notary) admit(ctx context.Context, join protocol.Join) (signedAdmission, error) {
	start, err := n.Join(ctx, join)
	if err != nil {
		return signedAdmission{}, err
	}
	return peer.Sign(n.credentials, string(join.Claim()), admission{Start: start, Key: n.signer.Key()})
}

// serveQuestions has a voter answer and sign, and a relay pass on.
func serveQuestions(server *peer.Server, source Source) {
	serveQuestion(server, source, rulesQuestion, func(n *notary, _ context.Context, _ nonce) (protocol.Rules, error) {
		route, _ := n.Route()
		return route.Rules, nil
	})
	serveQuestion(server, source, landingQuestion, func(n *notary, ctx context.Context, _ nonce) (repo.Landing, error) {
		return n.AwaitLanding(ctx)
	})
	serveQuestion(server, source, clusterQuestion, func(n *notary, ctx context.Context, _ nonce) (status.Cluster, error) {
		return n.Cluster(ctx)
	})
	serveQuestion(server, source, lockQuestion, (*notary).PostLock)
	serveQuestion(server, source, rollQuestion, (*notary).CallRoll)
	serveQuestion(server, source, presentQuestion, (*notary).AnswerRoll)
	serveQuestion(server, source, attestQuestion, (*notary).attest)
	serveQuestion(server, source, dateQuestion, (*notary).dateLog)
	serveQuestion(server, source, hashesQuestion, (*notary).hashesAfter)
}

func serveQuestion[Request, Reply any](
	server *peer.Server, source Source, q question[Request, Reply],
	answer func(*notary, context.Context, Request) (Reply, error),
) {
	q.method().Handle(server, func(ctx context.Context, _ peer.Identity, call upward[Request]) (peer.Statement[Reply], error) {
		if f, follows := source.(*Follower); follows {
			return askUp(withHops(ctx, call.Hops), f, q.method(), call.Request)
		}
		reply, err := answer(source.(*notary), ctx, call.Request)
		if err != nil {
			return peer.Statement[Reply]{}, err
		}
		return peer.Sign(server.Credentials(), q.topic(call.Request), reply)
	})
}

// reachWithin is how long a voter waits for a position that a follower may have had from another voter.
const reachWithin = 2 * time.Second

// viewAt returns a view, which has a position unless that is slow to come.
func (n *notary) viewAt(ctx context.Context, position reflog.Position) *store.View {
	ctx, cancel := context.WithTimeout(ctx, reachWithin)
	defer cancel()
	_ = n.store.Await(ctx, position) // the view shows it
	return n.store.View()
}

func (n *notary) attest(ctx context.Context, position reflog.Position) (transfer.Attestation, error) {
	view := n.viewAt(ctx, position)
	defer view.Release()
	if err := n.attesting.Acquire(ctx, 1); err != nil {
		return transfer.Attestation{}, err
	}
	defer n.attesting.Release(1)
	if n.attested == nil || n.attested.Head.Position != position {
		attestation, err := transfer.Attest(ctx, view, position)
		if err != nil {
			return attestation, fmt.Errorf("attest a snapshot at position %d: %w", position, err)
		}
		n.attested = &attestation
	}
	return *n.attested, nil
}

func (n *notary) dateLog(ctx context.Context, after reflog.Position) (transfer.LogStart, error) {
	view := n.viewAt(ctx, after)
	defer view.Release()
	return transfer.StartAfter(view, after), nil
}

// maxHashes bounds the hashes in one answer.
const maxHashes = 4096

func (n *notary) hashesAfter(ctx context.Context, after reflog.Position) (listed entryHashes, _ error) {
	n.viewAt(ctx, after+1).Release()
	for len(listed.Hashes) < maxHashes {
		records, err := n.store.Records(after, sendWindow)
		if _, isPruned := errors.AsType[*reflog.PrunedError](err); isPruned {
			return entryHashes{Pruned: true}, nil
		} else if len(records) == 0 {
			return listed, err
		}
		for _, record := range records[:min(len(records), maxHashes-len(listed.Hashes))] {
			listed.Hashes, after = append(listed.Hashes, record.Entry.Hash), record.Entry.Position
		}
	}
	return listed, nil
}
