package sim

import (
	"context"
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
	if chunk.IsMissing(err) {
		w.see("chunks fetched by hash")
		err = p.apply(store.Batch{Record: record, MayLack: true})
	}
	w.must(err, p.name, "apply an entry")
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

// fill closes the store's gap, after a time in which every hop may collect.
func (p *process) fill() {
	route := p.core.Route()
	if p.filling || !p.HasGap() || len(route.Path) == 0 {
		return
	}
	gap, err := p.Gap(route.Rules.Floor)
	p.w.must(err, p.name, "list its gap")
	needed := gap.Until
	if p.role == status.Relay {
		needed = min(needed, max(route.Rules.Floor, p.WholeAt()))
	}
	unpin := p.pin(needed)
	p.filling = true
	p.after(p.w.upTo(min(longestCopy, time.Duration(len(gap.Targets))*time.Second)), func() {
		defer unpin()
		p.filling = false
		lease, err := p.pull(gap.Targets)
		if err != nil {
			p.w.checkKept(p, needed, err)
			return
		}
		defer lease.Release()
		p.w.must(p.CloseGap(gap), p.name, "close its gap")
		p.w.see("gap filled")
	})
}

func (p *process) pin(position ledger.Position) (unpin func()) {
	p.pins = append(p.pins, position)
	return func() {
		at := slices.Index(p.pins, position)
		p.pins = slices.Delete(p.pins, at, at+1)
	}
}

func (p *process) Needed() ledger.Position {
	return slices.Min(append([]ledger.Position{p.Durable().Position}, p.pins...))
}

// through reads a chunk from a view, or else from the node's sources, each of which asks the upstream that it follows.
type through struct {
	*process
	view *store.View
}

func (t through) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	data, err := t.view.Get(ctx, addr)
	if !chunk.IsMissing(err) {
		return data, err
	}
	failure := errUnreachable
	for _, address := range t.core.Sources() {
		if data, err = t.wireTo(address).load(addr, 0); err == nil {
			return data, nil
		} else if chunk.IsMissing(err) {
			failure = err
		}
	}
	return nil, failure
}

func (l *wire) load(addr chunk.Addr, hops int) ([]byte, error) {
	if !l.open() || hops > 32 {
		return nil, errUnreachable
	}
	view := l.upstream().serving().View()
	defer view.Release()
	data, err := view.Get(ctx, addr)
	relay, isRelay := l.upstream().(*node)
	if !isRelay || !chunk.IsMissing(err) {
		return data, err
	}
	if sources := relay.process.core.Sources(); len(sources) > 0 {
		return relay.wireTo(sources[0]).load(addr, hops+1)
	}
	return nil, errUnreachable
}

// pull copies what roots reach from the node's sources.
func (p *process) pull(roots []chunk.Addr) (*store.Lease, error) {
	view := p.View()
	defer view.Release()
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
		if c.Data, err = (through{p, view}).Get(ctx, c.Addr); err != nil {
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
	p.after(w.upTo(longestCopy/10), func() {
		defer view.Release()
		if l.upstream().serving() != source || !l.open() {
			finish(errUnreachable)
			return
		}
		from := p.Head().Position
		err := p.Replace(ctx, view.Head(), view.All(), nil, nil)
		if !errors.Is(err, ledger.ErrNotNext) {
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
	p.w.must(p.Prepend(ctx, records, nil), p.name, "fill in its log")
	p.w.see("log filled in")
	return nil
}
