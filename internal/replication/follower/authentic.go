package follower

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// This file tells the primaries' word from a relay's. The notary is the other side.

// errForged ends the link to a relay.
var errForged = errors.New("it sent an entry or a proof that the primaries did not make")

// question is a call that is handed up to a voter, which signs the reply together with the request.
type question[Request, Reply any] struct {
	name        string
	replyWithin time.Duration
}

func (q question[Request, Reply]) method() peer.Method[upward[Request], peer.Statement[Reply]] {
	return peer.Method[upward[Request], peer.Statement[Reply]]{
		Name: q.name, Servers: peer.Distributors, Callers: followService.Callers, ReplyWithin: q.replyWithin,
	}
}

func (q question[Request, Reply]) topic(request Request) string {
	return fmt.Sprintf("%s %v", q.name, request)
}

func (q question[Request, Reply]) put(ctx context.Context, f *Follower, request Request) (reply Reply, _ error) {
	signed, err := askUp(ctx, f, q.method(), request)
	if err != nil {
		return reply, err
	}
	return signed.Verify(f.opts.Credentials, q.topic(request))
}

// nonce is the request of a question whose reply must be made after it.
type nonce string

func newNonce() nonce { return nonce(rand.Text()) }

// primaries implements transfer.Primaries.
type primaries struct{ f *Follower }

func (p primaries) Attest(ctx context.Context, position reflog.Position) (transfer.Attestation, error) {
	return attestQuestion.put(ctx, p.f, position)
}

func (p primaries) DateLog(ctx context.Context, after reflog.Position) (transfer.LogStart, error) {
	return dateQuestion.put(ctx, p.f, after)
}

// authenticity knows which entries the primaries made.
type authenticity struct {
	// key comes with the first admission, before which the node takes no entry or proof.
	key atomic.Pointer[reflog.GroupKey]

	// mu is held during a check, so that an entry which several feeds bring is checked once.
	mu sync.Mutex
	// checked has the latest entries, each at its position modulo the length.
	checked [protocol.MaxEarly]reflog.Hash
	// listed has the entries in the latest answer to hashesQuestion.
	listed map[reflog.Hash]bool
}

func (a *authenticity) knows(key *reflog.GroupKey, e *reflog.Entry) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	checked := &a.checked[e.Position%protocol.MaxEarly]
	if *checked != e.Hash && !a.listed[e.Hash] && !key.Made(e) {
		return false
	}
	*checked = e.Hash
	return true
}

// proveRun checks the signature of the last of some records. Its hash covers the entry before it, and so on, so those
// need no check of their own.
func (a *authenticity) proveRun(run []arrival) {
	key, proved := a.key.Load(), run[len(run)-1].Entry
	if key == nil || !a.knows(key, proved) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := len(run) - 2; i >= 0 && run[i].Entry.Hash == proved.Prev; i-- {
		proved = run[i].Entry
		a.checked[proved.Position%protocol.MaxEarly] = proved.Hash
	}
}

func (a *authenticity) list(hashes []reflog.Hash) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.listed = make(map[reflog.Hash]bool, len(hashes))
	for _, hash := range hashes {
		a.listed[hash] = true
	}
}

// mayReceive reports whether an entry that no voter has handed over may go to the core. One that is dropped without an
// error is asked for again.
func (f *Follower) mayReceive(ctx context.Context, e *reflog.Entry) (bool, error) {
	key := f.authenticity.key.Load()
	if key == nil {
		return false, nil
	}
	if e.Position <= f.store.Head().Position || f.authenticity.knows(key, e) { // the first kind is never applied
		return true, nil
	}
	// Earlier releases signed nothing, so the primaries are asked about such an entry when its turn has come.
	asked, patience := f.inquire(e.After())
	if asked == nil {
		return false, nil
	}
	waiting, stop := context.WithTimeout(ctx, patience)
	defer stop()
	if parallel.Await(waiting, asked.ended) != nil {
		return false, slowInquiry{ended: asked.ended}
	}
	f.mu.Lock()
	if f.inquiry == asked {
		f.inquiry = nil
	}
	f.mu.Unlock()
	isTrue := f.authenticity.knows(key, e)
	if !isTrue && asked.isAnswered {
		return false, errForged
	} else if !isTrue && asked.hasFailed {
		return false, errFailedInquiry
	}
	return isTrue, nil
}

// inquiry is a hashesQuestion. It goes on without the link's reader, which must not wait so long that the link seems silent.
type inquiry struct {
	after reflog.Position
	ended chan struct{}
	// These may be read once it has ended.
	isAnswered, hasFailed bool
}

// inquire returns the inquiry about the entry after a position, unless that is not the next, and how long to wait for it. A
// repeat, as another link may bring, waits only a moment.
func (f *Follower) inquire(after reflog.Position) (_ *inquiry, patience time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if after != f.core.Received() {
		return nil, 0
	}
	if f.inquiry != nil && f.inquiry.after == after {
		return f.inquiry, protocol.TickInterval
	}
	asked := &inquiry{after: after, ended: make(chan struct{})}
	f.inquiry = asked
	f.spawn(func(ctx context.Context) {
		defer close(asked.ended)
		switch listed, err := hashesQuestion.put(ctx, f, after); {
		case err != nil:
			asked.hasFailed = true
			f.complaints.Do(func() { f.opts.Logger.Warn("cannot check an entry; will try again", "after", after, "error", err) })
		case listed.Pruned:
			f.tell(func(now time.Duration) { f.core.Uncheckable(now, after) })
		default:
			f.authenticity.list(listed.Hashes)
			asked.isAnswered = true
			return
		}
		parallel.Sleep(ctx, protocol.TickInterval)
	})
	return asked, protocol.HeartbeatInterval
}

// takeProof checks a proof's signature, and the core then that it answers an ask of this process.
func (f *Follower) takeProof(address string, proof protocol.Proof) error {
	if key := f.authenticity.key.Load(); key == nil || !key.Signed(proof.Claim(), proof.Signature) {
		return errForged
	}
	f.store.Lag().Clock.Hear(proof.Time, f.opts.Clock()-proof.Ask.At)
	f.tell(func(now time.Duration) { f.core.Proved(now, address, proof) })
	return nil
}
