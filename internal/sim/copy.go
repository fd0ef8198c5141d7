package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/cargo"
	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/protocol"
	"github.com/relaychain/relaychain/internal/status"
	"github.com/relaychain/relaychain/internal/store"
)

// This file is what package replication and package transfer do in production: it moves data as the core decides.

var errUnreachable = errors.New("unreachable")

const (
	joinTimeout = 5 * time.Second
	// longestCopy is long enough for every hop to collect meanwhile.
	longestCopy = 20 * time.Second
)

func (p *process) receive(c *connection, record store.Record) {
	w := p.w
	if !p.core.Admit(p.clock(), c.address, record.Entry) {
		w.see("entry dropped")
		return
	}
	view := p.View()
	contents, err := cargo.Unpack(ctx, chunktest.Format{}, view, record.Cargo)
	view.Release()
	if err == nil {
		err = p.apply(store.Batch{Record: record, Chunks: contents.Chunks, Edits: contents.Edits})
	}
	if !chunk.IsMissing(err) {
		w.must(err, p.name, "apply an entry")
		return
	}
	w.see("chunks fetched by hash")
	c.fetching = true
	p.core.Fetching(p.clock(), c.address, true)
	p.after(4*c.latency+w.upTo(time.Second), func() {
		if lease, err := p.pull(c.wire, nil, record.Entry.Targets()); err != nil {
			w.checkKept(c.address, record.Entry.Position, err)
			c.close()
		} else if err = p.apply(store.Batch{Record: record}); errors.Is(err, ledger.ErrNotNext) {
			lease.Release()
		} else {
			lease.Release()
			w.must(err, p.name, "apply an entry")
		}
		c.fetching = false
		p.core.Fetching(p.clock(), c.address, false)
		c.readInbox()
	})
}

func (p *process) apply(batch store.Batch) error {
	before := p.Head().Position
	if err := p.Apply(ctx, batch); err != nil {
		return err
	}
	if batch.Entry.Position != before+1 {
		p.w.fail("%s applied entry %d at position %d", p.name, batch.Entry.Position, before)
	}
	p.core.Applied(p.clock())
	p.below.each((*connection).pump)
	return nil
}

// pull copies what roots reach from an upstream: from a view that it has pinned, or else from what it has now.
func (p *process) pull(l *wire, pinned *store.View, roots []chunk.Addr) (*store.Lease, error) {
	if !l.open() {
		return nil, errUnreachable
	}
	if pinned == nil {
		pinned = l.upstream().serving().View()
		defer pinned.Release()
	}
	crawl, err := p.NewCrawl(ctx, roots, nil)
	p.w.must(err, p.name, "start a crawl")
	defer crawl.Close()
	const batchSize = 8
	for crawler := crawl.NewCrawler(); ; {
		more, err := crawler.Next(ctx, batchSize)
		if p.w.must(err, p.name, "crawl"); !more {
			return crawl.Admit(ctx)
		}
		c := chunk.Chunk{Addr: crawler.Wanted()[0]}
		if c.Data, err = pinned.Get(ctx, c.Addr); err != nil {
			return nil, err
		}
		p.copied += uint64(len(c.Data))
		p.w.must(crawler.Put(ctx, c, nil), p.name, "stage a chunk")
	}
}

func (p *process) Start(job protocol.Job) {
	finished := false
	finish := func(start uint64, err error) {
		p.after(0, func() {
			if !finished {
				finished = true
				p.core.Finished(p.clock(), job, start, err)
				p.below.each((*connection).pump)
			}
		})
	}
	l := p.wireTo(job.Address)
	switch job.Kind {
	case protocol.JoinCluster:
		p.w.after(joinTimeout, func() { finish(0, errUnreachable) })
		l.join(job.Join, 0, finish)
	case protocol.Snapshot:
		p.after(l.latency, func() { p.snapshot(l, func(err error) { finish(0, err) }) })
	case protocol.Backfill:
		p.after(2*l.latency+p.w.upTo(longestCopy/4), func() { finish(0, p.backfill(l, job.Floor)) })
	}
}

func (l *wire) join(join protocol.Join, hops int, answer func(uint64, error)) {
	l.carry(l.cutUp, func() {
		l.upstream().when(func() {
			l.upstream().join(join, hops, func(start uint64, err error) { l.carry(l.cutDown, func() { answer(start, err) }) })
		})
	})
}

func (p *process) snapshot(l *wire, finish func(error)) {
	w, source := p.w, l.upstream().serving()
	if !l.open() {
		finish(errUnreachable)
		return
	}
	view := source.View()
	if err := protocol.AcceptSnapshot(p, view.Head()); err != nil {
		view.Release()
		finish(err)
		return
	}
	p.after(w.upTo(longestCopy), func() {
		defer view.Release()
		if l.upstream().serving() != source || !l.open() {
			finish(errUnreachable)
			return
		}
		var targets []chunk.Addr
		for live, err := range view.All() {
			w.must(err, l.address, "list its refs")
			targets = append(targets, live.Target)
		}
		lease, err := p.pull(l, view, targets)
		w.must(err, p.name, "copy a snapshot")
		defer lease.Release()
		from := p.Head().Position
		if err = p.Replace(ctx, view.Head(), view.All(), nil); !errors.Is(err, ledger.ErrNotNext) {
			w.must(err, p.name, "install a snapshot")
			p.checkResync(from)
		}
		finish(err)
	})
}

func (p *process) backfill(l *wire, floor ledger.Position) error {
	if !l.open() {
		return errUnreachable
	}
	source, last := l.upstream().serving(), p.Oldest()
	after := max(floor, source.Oldest())
	if after >= last || source.Head().Position < last {
		return nil
	}
	var records []store.Record
	for next := after; next < last; next = after + ledger.Position(len(records)) {
		more, err := source.Records(next, 1<<20)
		p.w.must(err, l.address, "read its log")
		records = append(records, more...)
	}
	records = slices.Clone(records[:last-after])
	if p.role == status.Relay {
		var roots []chunk.Addr
		for _, record := range records {
			roots = append(append(roots, record.Entry.Targets()...), record.Entry.OldTargets()...)
		}
		lease, err := p.pull(l, nil, roots)
		p.w.must(err, p.name, "copy what its upstream's log reaches")
		defer lease.Release()
	}
	p.w.must(p.Prepend(ctx, records), p.name, "fill in its log")
	p.w.see("log filled in")
	return nil
}
