package store

import (
	"context"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// A full pass joins packs of less than smallPackBytes, which restarts leave behind, if there are manySmallPacks.
const (
	smallPackBytes = 4 << 20
	manySmallPacks = 16
)

// sweep replaces the runs by their marked entries, in one step.
func (p *pass) sweep(ctx context.Context) error {
	usage, err := p.measure()
	if err != nil || p.result.DryRun {
		return err
	}
	out := &survivors{pass: p, moving: p.packsToRewrite(usage), usage: usage, growth: map[uint32]int64{}}
	defer out.made.release()
	replacements := make([][]*index.Run, len(p.runs))
	for i, run := range p.runs {
		if replacements[i], err = out.rewrite(ctx, run); err != nil {
			return err
		}
	}
	if out.open != nil {
		if err := out.open.Sync(); err != nil {
			return err
		}
	}
	if !p.result.Full && p.result.ChunksRemoved == 0 && len(out.made) == 0 && p.promotable() == 0 {
		return nil
	}
	before, promoted := p.view.state.saved, p.promotable()
	err = p.store.commit(ctx, func(next *catalog) {
		next.Old += promoted
		for i, run := range p.runs {
			next.replaceRuns([]*index.Run{run}, replacements[i]...)
		}
		out.updatePacks(next)
		if p.result.Full {
			next.Orphans -= before.Orphans
			if len(out.made) > 0 {
				next.Shared = 0
			}
		}
	})
	if err == nil {
		p.store.countHealed(p.runs...)
	}
	return err
}

// promotable counts the young runs whose survivors become old: those in which nothing is held by the log alone for
// having been stored recently.
func (p *pass) promotable() (count int) {
	for _, run := range p.view.state.saved.young() {
		if p.store.opts.KeepHistory && run.Until > p.result.Floor {
			break
		}
		count++
	}
	return count
}

// packUsage is the marked and unmarked bytes that the runs have in a pack, and the runs that have marked ones.
type packUsage struct {
	live, dead int64
	runs       []*index.Run
}

func (p *pass) measure() (map[uint32]*packUsage, error) {
	usage := map[uint32]*packUsage{}
	of := func(entry index.Entry) *packUsage {
		if usage[entry.Pack] == nil {
			usage[entry.Pack] = &packUsage{}
		}
		return usage[entry.Pack]
	}
	for _, run := range p.runs {
		for entry, err := range paced(p, p.marks.Entries(run)) {
			if err != nil {
				return nil, err
			}
			used := of(entry)
			if used.live += int64(entry.Length); len(used.runs) == 0 || used.runs[len(used.runs)-1] != run {
				used.runs = append(used.runs, run)
			}
		}
		for entry, err := range paced(p, p.marks.Unmarked(run)) {
			if err != nil {
				return nil, err
			}
			of(entry).dead += int64(entry.Length)
			p.result.ChunksRemoved++
			p.result.BytesFreed += int64(entry.Length)
		}
	}
	return usage, nil
}

// packsToRewrite chooses sealed packs of which the runs name every live chunk, and which are mostly garbage.
func (p *pass) packsToRewrite(usage map[uint32]*packUsage) map[uint32]bool {
	chosen := map[uint32]bool{}
	var small []uint32
	for _, before := range p.view.state.saved.Packs {
		id := before.File.ID
		used := usage[id]
		if used == nil || id == p.view.state.saved.openPack || !p.result.Full && used.live+used.dead != before.Live {
			continue
		}
		if (packFile{Size: before.Size - files.HeaderSize, Live: used.live}).isMostlyGarbage() {
			chosen[id] = true
		} else if before.Size < smallPackBytes {
			small = append(small, id)
		}
	}
	if p.result.Full && len(small) >= manySmallPacks {
		for _, id := range small {
			chosen[id] = true
		}
	}
	return chosen
}

// survivors writes the new runs, and new packs for the chunks whose packs are moving.
type survivors struct {
	pass   *pass
	usage  map[uint32]*packUsage
	moving map[uint32]bool
	made   scratch
	open   *files.Writer
	// growth is the bytes of records in each new pack.
	growth map[uint32]int64
}

// rewrite returns what replaces a run: itself, a new one or nothing.
func (sv *survivors) rewrite(ctx context.Context, run *index.Run) ([]*index.Run, error) {
	count := sv.pass.marks.Count(run)
	if count == 0 {
		return nil, nil
	}
	unchanged := count == run.Count && !run.Scarred()
	for id := range sv.moving {
		unchanged = unchanged && !slices.Contains(sv.usage[id].runs, run)
	}
	if unchanged && !sv.pass.takesBaseFrom(run) {
		return []*index.Run{run}, nil
	}
	fresh, err := index.Write(ctx, sv.pass.store.dir, count, sv.entries(ctx, run))
	if err != nil {
		return nil, err
	}
	sv.made.add(fresh.File)
	fresh.After, fresh.Until = run.After, run.Until
	return []*index.Run{fresh}, fresh.File.Sync()
}

func (sv *survivors) entries(ctx context.Context, run *index.Run) iter.Seq2[index.Entry, error] {
	return func(yield func(index.Entry, error) bool) {
		for entry, err := range paced(sv.pass, sv.pass.marks.Entries(run)) {
			if err == nil && sv.moving[entry.Pack] {
				entry.Location, err = sv.move(ctx, entry)
			} else if err == nil && sv.pass.losesBase(entry) {
				used := sv.usage[entry.Pack]
				used.live, used.dead = used.live-int64(entry.Length), used.dead+int64(entry.Length)
				entry.Location, err = sv.move(ctx, entry)
			}
			if !yield(entry, err) {
				return
			}
		}
	}
}

func (sv *survivors) move(ctx context.Context, entry index.Entry) (pack.Location, error) {
	packed, err := sv.pass.view.GetPacked(ctx, entry.Addr)
	if err != nil {
		return pack.Location{}, err
	}
	if sv.open, err = sv.pass.store.packWithRoom(sv.open, sv.made.add); err != nil {
		return pack.Location{}, err
	}
	at := pack.Append(sv.open, entry.Addr, packed)
	sv.growth[at.Pack] += int64(at.Length)
	return at, nil
}

// updatePacks works by differences, since flushes and admissions may have added to a pack during the pass.
func (sv *survivors) updatePacks(next *catalog) {
	for _, before := range sv.pass.view.state.saved.Packs {
		id, used := before.File.ID, packUsage{}
		if sv.usage[id] != nil {
			used = *sv.usage[id]
		}
		lost := used.dead
		if sv.pass.result.Full && id != sv.pass.view.state.saved.openPack {
			// The runs name all that lives in a sealed pack, so this also counts the second copies that merges dropped.
			lost = before.Live - used.live
		}
		if sv.moving[id] {
			lost += used.live
		}
		next.pack(id).Live -= lost
	}
	next.Packs = slices.DeleteFunc(next.Packs, func(p packFile) bool { return p.Live == 0 })
	for _, f := range sv.made {
		if f.Kind == files.Pack {
			next.addPack(packFile{File: f, Size: files.HeaderSize + sv.growth[f.ID], Live: sv.growth[f.ID]})
		}
	}
}
