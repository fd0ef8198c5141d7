package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/pace"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/refs"
)

// pass is one garbage collection. It takes the runs of the index from some run to the newest, which is safe because no
// chunk in an older run points into them. It marks what the roots reach in those runs, hides the rest from writers, and
// then replaces the runs by their marked entries.
type pass struct {
	store  *Store
	result *Collected
	opts   CollectOptions
	// view was opened after a checkpoint, so its runs hold all that the durable refs need.
	view *View
	// runs are the view's runs from index first on. stakes has, for each of them, the bytes that each ref has marked.
	runs   []*index.Run
	first  int
	stakes []stakes
	// firstOf chooses first for a routine pass. If it is nil, the pass takes the young runs.
	firstOf func(*catalog) int
	marks   *index.Marks
	marked  int
	// inRuns is a filter of the chunks in runs. It saves a routine pass the look-ups of children in older runs, which
	// are most of them. It is nil in a full pass.
	inRuns index.Filter
	pacer  *pace.Pacer
	data   readBuffer
	// rebasingBytes is the room that heirs need, and sparedTrees says that garbage stays for want of more.
	rebasingBytes int64
	sparedTrees   bool
	// erasure is nil unless the pass is part of one.
	erasure *erasure
}

// paced slows a sequence that reads the pass's view to the pace of the pass.
func paced[T any](p *pass, sequence iter.Seq2[T, error]) iter.Seq2[T, error] {
	return pace.Each(p.pacer, whileOpen(p.view, sequence))
}

func (p *pass) run(ctx context.Context) error {
	defer p.end()
	for _, phase := range p.phases() {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	return nil
}

// phases are the steps of a pass. Writers go on during and between them.
func (p *pass) phases() []func(context.Context) error {
	return []func(context.Context) error{p.begin, p.markRoots, p.markShadedAndHide, p.sweep}
}

// begin turns on the write barrier, makes a checkpoint, and chooses the runs.
func (p *pass) begin(ctx context.Context) error {
	s := p.store
	if err := s.barrier.lockWhenIdle(ctx); err != nil {
		return err
	}
	s.barrier.marking = true
	// They are sorted, since the order of the map depends on addresses, and a simulation must be able to replay.
	var leased []chunk.Addr
	for lease := range s.barrier.leases {
		leased = append(leased, lease.roots...)
	}
	slices.SortFunc(leased, func(a, b chunk.Addr) int { return bytes.Compare(a[:], b[:]) })
	s.barrier.shade(leased...)
	s.mu.Unlock()

	s.merger.pause()
	defer s.merger.resume()
	var err error
	switch {
	case p.result.DryRun:
		err = s.flusher.checkpoint(ctx)
	case p.result.Full:
		err = s.flusher.commit(ctx, func(next *catalog) { next.Appending = false })
	default:
		// A pack can be rewritten only once it is sealed.
		err = s.flusher.save(ctx, func(*catalog) { s.flusher.tail.pack = nil }, func(now *state) bool {
			return !now.isCheckpointed() || now.saved.openPack != 0
		})
	}
	if err != nil {
		return err
	}
	p.view = s.View()
	p.runs = p.view.state.saved.Index
	if len(p.runs) > 0 {
		s.merger.leaveToPass(p.runs[len(p.runs)-1])
	}
	if !p.result.Full {
		p.first = p.view.state.saved.Old
		if p.firstOf != nil {
			p.first = p.firstOf(p.view.state.saved)
		}
		p.runs = p.runs[p.first:]
	}
	for range p.runs {
		p.stakes = append(p.stakes, stakes{})
	}
	p.marks = index.NewMarks(p.runs)
	p.result.ChunksExamined = index.Count(p.runs...)
	return nil
}

// end turns off the write barrier. If the runs were not replaced, it also shows the hidden chunks again. That is safe
// because all of them come back together, so none lacks a child.
func (p *pass) end() {
	s := p.store
	s.mu.Lock()
	s.barrier.marking, s.barrier.shaded = false, nil
	s.setSweep(nil)
	s.mu.Unlock()
	s.merger.leaveToPass(nil)
	if p.view != nil {
		p.view.Release()
	}
}

// setSweep hides the chunks that marks leaves unmarked, or none if it is nil. The caller holds mu.
func (s *Store) setSweep(marks *index.Marks) {
	next := *s.state.Load()
	next.sweep = marks
	s.publish(&next)
}

func (p *pass) markRoots(ctx context.Context) error {
	if len(p.runs) == 0 {
		return nil
	}
	if !p.result.Full {
		if err := p.survey(); err != nil {
			return err
		}
	}
	if err := p.markRefs(ctx); err != nil {
		return err
	}
	if p.store.opts.KeepHistory {
		if err := p.markLog(ctx); err != nil {
			return err
		}
	}
	if p.opts.asArchive || p.store.IsArchive() {
		if err := p.markResynced(ctx); err != nil {
			return err
		}
	}
	if err := p.markGap(ctx); err != nil {
		return err
	}
	return p.planRebasing(ctx)
}

// survey fills inRuns. It also marks the repaired copies of chunks in older runs, since older chunks may point at
// those. Their children need no marks, because they are in older runs too.
func (p *pass) survey() error {
	saved := p.view.state.saved
	p.inRuns = index.NewFilter(index.Count(p.runs...))
	for _, run := range p.runs {
		for entry, err := range paced(p, run.All()) {
			p.inRuns.Add(entry.Addr)
			var old bool
			if err == nil && entry.Mended {
				_, old, err = index.Find(saved.Index[:p.first], nil, entry.Addr, index.Checked)
			}
			if old {
				_, _, err = p.marks.Mark(entry.Addr)
			}
			if err != nil {
				return p.store.noteDamage(err)
			}
		}
	}
	return nil
}

// markRefs marks what the kept refs reach. A routine pass skips the refs that were last set before its first chunk was
// stored. Those cannot reach any of its chunks, unless a gap has been filled since.
func (p *pass) markRefs(ctx context.Context) error {
	now, keeps := p.view.state, p.store.Keeps()
	changed := now.saved.Refs
	filled := now.hasGap() || now.notes[noteFilled] != nil && decodePosition(now.notes[noteFilled]) >= p.runs[0].After
	if !p.result.Full && !filled {
		changed = slices.DeleteFunc(slices.Clone(changed), func(run *refs.Run) bool {
			return run.Until <= p.runs[0].After
		})
	}
	type root struct {
		reflog.State
		holder holder
	}
	var roots []root
	for ref, err := range paced(p, refs.NewSet(changed...).From(reflog.Ref{})) {
		if err != nil {
			return err
		}
		if keeps.Has(ref.Ref) {
			roots = append(roots, root{ref.State, holderOf(ref.Ref, ref.Incarnation)})
		}
	}
	// What branches share is credited to the oldest, which is likely to outlive the others.
	slices.SortFunc(roots, func(a, b root) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	for _, root := range roots {
		if err := p.mark(ctx, root.holder, root.Target); err != nil {
			return err
		}
	}
	return nil
}

// markLog marks the old and new targets of the entries that the log still has.
func (p *pass) markLog(ctx context.Context) error {
	after := p.view.state.saved.oldest()
	if p.result.DryRun {
		after = max(after, p.result.Floor)
	}
	for logged, err := range pace.Each(p.pacer, p.view.changesAfter(after, p.store.Keeps())) {
		if err == nil {
			err = p.mark(ctx, holderOf(logged.Ref, logged.Incarnation), logged.Old, logged.New)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// markGap marks the earlier targets of refs whose present targets have not arrived yet. The two share most of their
// chunks, which would otherwise have to be fetched again, and a promotion may have to go back to one of them.
//
// On a full disk it marks only the footholds. The others may be garbage, and the reason why the new targets do not fit.
func (p *pass) markGap(ctx context.Context) error {
	now := p.view.state
	footholds, err := p.view.footholdsAt(now.head.Position, p.pacer)
	for i := 0; err == nil && i < len(footholds); i++ {
		if !p.opts.withoutFootholds[footholds[i].Ref] {
			err = p.mark(ctx, holderOf(footholds[i].Ref, footholds[i].Incarnation), footholds[i].Target)
		}
	}
	if err != nil || p.store.space.isShort() || p.opts.withoutFootholds != nil {
		return err
	}
	after := max(now.wholeAt(), now.saved.oldest())
	lacks := func(ref reflog.Ref) (bool, error) {
		current, err := p.view.Ref(ref)
		return current.Exists() && !now.surelyHas(current.Target), err
	}
	formerNames, err := p.formerNames(after, lacks)
	if err != nil {
		return err
	}
	for logged, err := range pace.Each(p.pacer, p.view.changesAfter(after, p.store.Keeps())) {
		if err != nil {
			return err
		}
		lacking, err := lacks(logged.Ref)
		if err == nil && (lacking || formerNames[logged.Ref]) {
			err = p.mark(ctx, holderOf(logged.Ref, logged.Incarnation), logged.Old)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// formerNames finds the names that the chosen refs have had since a position.
func (p *pass) formerNames(after reflog.Position, chosen func(reflog.Ref) (bool, error)) (map[reflog.Ref]bool, error) {
	var renames []reflog.Rename
	for item, err := range paced(p, p.view.state.entries(after)) {
		if err != nil {
			return nil, err
		}
		renames = append(renames, item.Entry.Renames()...)
	}
	former := map[reflog.Ref]bool{}
	for _, rename := range slices.Backward(renames) {
		isChosen, err := chosen(rename.To)
		if err != nil {
			return nil, err
		}
		if isChosen || former[rename.To] {
			former[rename.From] = true
		}
	}
	return former, nil
}

// markShadedAndHide marks what writers have shaded until it has caught up with them. At that moment it hides every
// unmarked chunk from them.
func (p *pass) markShadedAndHide(ctx context.Context) error {
	s := p.store
	if err := p.mark(ctx, nobody, s.barrier.takeShaded()...); err != nil {
		return err
	}
	// The rest is a race with the writers. A paced pass might never win it, so this part runs at full speed.
	defer func(pacer *pace.Pacer) { p.pacer = pacer }(p.pacer)
	p.pacer = nil
	for {
		s.mu.Lock()
		shaded, idle := s.barrier.shaded, s.barrier.longWriters == 0
		s.barrier.shaded = nil
		// Busy writers always shade a little more, but seldom anything that is unmarked.
		if idle && len(shaded) <= manyAddrs/4 && !slices.ContainsFunc(shaded, p.marks.Omits) {
			s.barrier.marking = false
			if !p.result.DryRun {
				s.setSweep(p.marks)
			}
			s.mu.Unlock()
			return nil
		}
		s.mu.Unlock()
		if err := p.mark(ctx, nobody, p.inRuns.Keep(shaded)...); err != nil {
			return err
		}
		if !idle {
			s.barrier.awaitIdle(ctx, shadedPatience)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}

// shadedPatience is how long a pass waits for long writers before it marks what has piled up meanwhile.
const shadedPatience = 100 * time.Millisecond

// mark marks what roots reach, and credits the bytes to h. It stops at a chunk outside the runs without reading it. If
// a chunk cannot be read the pass fails, because that chunk might point at any other.
func (p *pass) mark(ctx context.Context, h holder, roots ...chunk.Addr) error {
	return p.marks.Walk(ctx, roots, func(addr chunk.Addr, stack []chunk.Addr) ([]chunk.Addr, error) {
		p.pacer.Step()
		entry, which, outcome, err := p.marks.MarkInRun(addr)
		if err != nil || outcome != index.Marked {
			return stack, p.store.noteDamage(err)
		}
		p.stakes[which][h] += int64(entry.Length)
		if len(p.stakes[which]) > 64*keptStakes {
			p.stakes[which] = p.stakes[which].sample()
		}
		p.marked++
		if p.marked%markStride == 0 {
			stack = append(stack, p.store.barrier.takeShaded()...)
		}
		if entry.Leaf {
			return stack, nil
		}
		data, err := p.view.GetInto(ctx, addr, p.data[:])
		if err != nil {
			return stack, fmt.Errorf("mark: %w", err)
		}
		waiting := len(stack)
		stack, err = p.store.opts.Format.Children(stack, data)
		return stack[:waiting+len(p.inRuns.Keep(stack[waiting:]))], err
	})
}

// markStride is the number of marks after which a pass takes what writers have shaded, so that this does not pile up.
const markStride = 1 << 16
