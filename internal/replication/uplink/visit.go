package uplink

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// maxTries bounds how often an errand is sent, when that can do no harm.
const maxTries = 4

// visit implements repo.Visit.
type visit struct {
	uplink         *Uplink
	user, password string

	// mu is held throughout an errand.
	mu sync.Mutex
	// line is nil between errands, unless kept has something.
	line *line
	kept map[repo.Subject]keeping
	// shipped has the chunks of shippedFrom that the voter keeps as repo.Shipped.
	shipped     map[chunk.Addr]struct{}
	shippedFrom repo.Stage
}

// keeping lasts while a voter keeps something for a visit.
type keeping struct {
	lost <-chan struct{}
	end  context.CancelFunc
}

// NewVisit implements repo.Uplink.
func (u *Uplink) NewVisit(user, password string) repo.Visit {
	return &visit{uplink: u, user: user, password: password, kept: map[repo.Subject]keeping{}}
}

func (v *visit) Ask(ctx context.Context, e repo.Errand) (answer repo.Reply, err error) {
	if len(e.Body) > bundle.MaxSize {
		return repo.Reply{}, fmt.Errorf("%w: it has read or locked too many ranges to be sent from this node; use a primary",
			reflog.ErrInvalid)
	}
	if e.Subject == repo.Locks && v.uplink.disk.Hangs() {
		return repo.Reply{}, unavailable(errDiskHangs)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if _, tied := v.kept[repo.Locks]; tied || e.Subject == repo.Locks { // only one voter has the named locks
		return v.insist(ctx, e, nil)
	}
	err = v.uplink.pools[e.Subject].avoidingTrouble(ctx, func(shunned []string) (err error) {
		if len(shunned) > 0 {
			v.end(repo.Changes, repo.Shipped)
		}
		answer, err = v.insist(ctx, e, shunned)
		return err
	})
	return answer, err
}

// insist sends an errand again if it was lost, or void, and that can do no harm.
func (v *visit) insist(ctx context.Context, e repo.Errand, shunned []string) (repo.Reply, error) {
	for tries := 1; ; tries++ {
		answer, err := v.try(ctx, e, shunned)
		unanswered, again := errors.AsType[*repo.UnansweredError](err)
		if e.Cargo != nil {
			again = errors.Is(err, reflog.ErrVoidOrigin) // the fence for another write has overtaken it
		} else if again {
			err = unavailable(unanswered.Cause)
		}
		if !again || tries == maxTries {
			return answer, err
		}
	}
}

func (v *visit) try(ctx context.Context, e repo.Errand, shunned []string) (_ repo.Reply, err error) {
	u := v.uplink
	if err := ctx.Err(); err != nil {
		return repo.Reply{}, err
	}
	asked := request{Subject: e.Subject, User: v.user, Password: v.password, Body: e.Body}
	if e.Cargo != nil {
		if asked.Origin, err = u.origins.issue(ctx); err != nil {
			return repo.Reply{}, err
		}
	}
	if err := v.connect(ctx, e, shunned); err != nil {
		return repo.Reply{}, err
	}
	defer v.spareLine()
	_, asked.Resumes = v.kept[repo.Shipped]
	asked.Mark = u.opts.Store.Head().Mark
	var sent map[chunk.Addr]struct{}
	r, err := v.line.exchange(ctx, func() (err error) {
		sent, err = v.send(ctx, asked, e.Cargo)
		return err
	})
	if r.Misdirected {
		err = errors.New("it no longer keeps the named locks")
		v.line.hangUp(err)
		v.line.pool.closeIdle()
	}
	if v.noteKept(repo.Shipped, r.KeepsCargo); r.KeepsCargo && e.Cargo != nil {
		maps.Copy(sent, v.shipped)
		v.shipped, v.shippedFrom = sent, e.Cargo.Stage
	}
	if err == nil && errors.Is(r.err(), repo.ErrUnknownOutcome) {
		err = r.Refusal
	}
	lost := v.noteKept(e.Subject, r.Keeps)
	if err != nil {
		u.origins.abandon(asked.Origin)
		return repo.Reply{}, &repo.UnansweredError{Cause: err}
	}
	if errors.Is(r.err(), reflog.ErrVoidOrigin) {
		u.origins.noteVoid(asked.Origin)
	}
	return repo.Reply{Body: r.Body, Position: r.Position, Lost: lost}, r.err()
}

// connect gives the visit a line that suits the errand. The writes of a session that holds locks take the line of its
// locks and no other, so the voter frees those only once it has dealt with the writes.
func (v *visit) connect(ctx context.Context, e repo.Errand, shunned []string) (err error) {
	if l := v.line; l != nil && (l.life.Err() != nil || e.Subject == repo.Locks && l.pool.subject != repo.Locks) {
		v.end(repo.Changes, repo.Locks, repo.Shipped)
	} else if e.Cargo != nil && e.Cargo.Stage != v.shippedFrom {
		v.end(repo.Shipped)
	}
	if _, kept := v.kept[repo.Locks]; e.Locked && !kept {
		return reflog.ErrVoidLocks
	}
	if v.line == nil {
		v.line, err = v.uplink.pools[e.Subject].take(ctx, shunned...)
	}
	return err
}

// send returns the chunks that have gone along.
func (v *visit) send(ctx context.Context, asked request, cargo *repo.Cargo) (sent map[chunk.Addr]struct{}, _ error) {
	conn := v.line.conn
	body, err := cbor.Marshal(asked)
	if err == nil {
		err = conn.Queue(kindRequest, body)
	}
	if err == nil && cargo != nil {
		sent, err = v.pack(ctx, cargo, func(part []byte) error { return conn.Queue(kindCargo, part) })
	}
	if err != nil {
		return nil, err
	}
	return sent, conn.Send(kindGo)
}

func (v *visit) pack(ctx context.Context, cargo *repo.Cargo, emit func(part []byte) error) (map[chunk.Addr]struct{}, error) {
	first, second := v.unsent(cargo), v.unsent(cargo)
	defer first.Release()
	defer second.Release()
	commit := bundle.Commit{Format: v.uplink.opts.Format, Updates: cargo.Moves, Fresh: first, Old: cargo.Old, LongRecord: true}
	if packed, fits, err := commit.Pack(ctx); err != nil {
		return nil, err
	} else if fits {
		return first.met, emit(packed)
	}
	commit.Fresh = second
	return second.met, commit.PackParts(ctx, emit)
}

// unsent is for one walk over the chunks of a stage that the voter lacks.
type unsent struct {
	*store.Marker
	shipped, met map[chunk.Addr]struct{}
}

func (v *visit) unsent(cargo *repo.Cargo) unsent {
	return unsent{cargo.Stage.(stage).NewMarker(), v.shipped, map[chunk.Addr]struct{}{}}
}

func (u unsent) Mark(ctx context.Context, addr chunk.Addr) (fresh, leaf bool, err error) {
	if _, shipped := u.shipped[addr]; shipped {
		return false, false, nil
	}
	if fresh, leaf, err = u.Marker.Mark(ctx, addr); fresh {
		u.met[addr] = struct{}{}
	}
	return fresh, leaf, err
}

// noteKept returns repo.Reply's Lost.
func (v *visit) noteKept(subject repo.Subject, keeps bool) <-chan struct{} {
	if k, kept := v.kept[subject]; kept && !keeps {
		k.end()
		if delete(v.kept, subject); subject == repo.Shipped {
			v.shipped, v.shippedFrom = nil, nil
		}
	} else if keeps && !kept {
		lasting, end := context.WithCancel(v.line.life)
		v.kept[subject] = keeping{lasting.Done(), end}
	}
	return v.kept[subject].lost
}

func (v *visit) End(subject repo.Subject) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.end(subject)
}

func (v *visit) end(subjects ...repo.Subject) {
	for _, subject := range subjects {
		if _, kept := v.kept[subject]; !kept {
			continue
		}
		if err := peer.SendValue(v.line.conn, kindEnd, subject); err != nil {
			v.line.hangUp(err)
		}
		v.noteKept(subject, false)
		v.spareLine()
	}
}

// spareLine puts the line back, unless the voter keeps something on it.
func (v *visit) spareLine() {
	if len(v.kept) == 0 {
		v.line.putBack()
		v.line = nil
	}
}
