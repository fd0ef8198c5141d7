package sim

import (
	"context"
	"errors"
	"slices"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// long is a tree whose shipment has several parts, and takes seconds on a slow link.
var long = chunktest.Shape{Depth: 1, Fanout: 5, LeafSize: 32 << 10}

// shipping is a commit whose chunks go ahead of its entry, as package primary sends them.
type shipping struct {
	*primary
	commit chunktest.Commit
	update reflog.Update
	notice bundle.Notice
	origin *transfer.Shipment
	// copies are those of the other voters.
	copies []*transfer.Shipment
}

// beginShipping announces a commit. The caller must pack it, and then land it or roll it back.
func (p *primary) beginShipping(origin *voter, name string, commit chunktest.Commit) *shipping {
	reference := bundle.Reference{ID: p.w.Uint64() | 1<<63, After: p.store.Head().Position}
	s := &shipping{primary: p, commit: commit, update: p.move(name, commit.Root)}
	s.notice = bundle.NewNotice(reference, []reflog.Ref{branch(name)})
	for _, c := range commit.Chunks {
		s.notice.Size += int64(len(c.Data))
	}
	s.origin = origin.exchange.Ship(s.notice)
	for _, v := range p.voters {
		if v != origin && v.program != nil {
			s.copies = append(s.copies, v.exchange.Receive(s.notice, origin.name))
		}
	}
	p.announced = append(slices.Clip(p.announced), s.notice)
	p.publishRoutes()
	return s
}

// pack makes the stream. One that breaks has its roots, and then fails.
func (s *shipping) pack(breaks bool) {
	commit := bundletest.Commit(s.w.graph, []reflog.Update{s.update}, s.commit.Chunks)
	if breaks {
		commit.Fresh = unreadable{commit.Fresh}
	}
	_ = s.origin.Pack(ctx, commit) // it also fails if its voter is down, and followers then load the chunks by hash
}

type unreadable struct{ bundle.Fresh }

func (unreadable) Mark(context.Context, chunk.Addr) (fresh, leaf bool, err error) {
	return false, false, errors.New("the stage cannot be read")
}

// land makes the entry, or rolls back if the branch has moved meanwhile.
func (s *shipping) land() {
	if s.tracker == nil || s.w.healed || !s.propose(s.commit.Chunks, &s.notice.Reference, s.update) {
		s.rollBack()
		return
	}
	for _, v := range s.voters {
		v.exchange.Landed(s.notice.ID, s.store.Head().Position)
	}
	s.w.see("shipment landed")
	s.withdraw()
}

func (s *shipping) rollBack() {
	s.w.rolledBack = append(s.w.rolledBack, s.commit.Root)
	s.w.see("shipment rolled back")
	s.withdraw()
}

func (s *shipping) withdraw() {
	for _, shipment := range append(s.copies, s.origin) {
		shipment.Release()
	}
	s.announced = slices.DeleteFunc(slices.Clone(s.announced), func(n bundle.Notice) bool {
		return n.ID == s.notice.ID
	})
	s.publishRoutes()
}
