package store

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// sweep replaces the runs by their marked entries, in one step.
func (p *pass) sweep(ctx context.Context) error {
	usage, err := p.measure()
	if err != nil || p.result.DryRun {
		return err
	}
	out := &survivors{repacker: p.store.newRepacker(p.runs, p.pacer), pass: p, usage: usage, shrunk: shrinking{pass: p}}
	defer out.release()
	out.heirs = map[chunk.Addr]heir{}
	out.takeRoom(p.rebasingBytes)
	// Choosing deltas takes several times as long as marking, so only a full pass in a hurry does it.
	if p.result.Full && p.pacer == nil {
		if err := out.shrunk.choose(ctx); err != nil {
			return err
		}
	}
	out.choosePacks()
	replacements := make([][]*index.Run, len(p.runs))
	for i := range p.runs {
		if replacements[i], err = out.rewrite(ctx, i); err != nil {
			return err
		}
	}
	before, promoted := p.view.state.saved, p.promotable()
	if !p.result.Full && p.first == before.Old && p.result.ChunksRemoved == 0 && len(out.made) == 0 && promoted == 0 {
		return nil
	}
	err = p.store.flusher.commit(ctx, func(next *catalog) {
		next.Old += promoted
		for i, run := range p.runs {
			next.replaceRuns([]*index.Run{run}, p.stakes[i], replacements[i]...)
		}
		out.updatePacks(next)
		if p.result.Full && !p.sparedTrees {
			next.Orphans -= before.Orphans
		}
		if len(out.made) > 0 {
			next.Shared = min(next.Shared, p.first)
		}
	})
	if err == nil {
		p.store.repairer.countHealed(p.runs...)
	}
	return err
}

// promotable counts the young runs that become old in this pass. A run stays young while it is above the floor, because
// the log may still be keeping chunks in it that no ref needs.
func (p *pass) promotable() (count int) {
	for _, run := range p.view.state.saved.young() {
		if p.store.opts.KeepHistory && run.Until > p.result.Floor {
			break
		}
		count++
	}
	return count
}

// packUsage is the bytes that one run has in a pack, and how many of them are marked.
type packUsage struct{ named, live int64 }

// measure returns each run's usage of each pack.
func (p *pass) measure() ([]map[uint32]packUsage, error) {
	usage := make([]map[uint32]packUsage, len(p.runs))
	for i, run := range p.runs {
		usage[i] = map[uint32]packUsage{}
		for entry, err := range paced(p, p.marks.Entries(run)) {
			if err != nil {
				return nil, err
			}
			used := usage[i][entry.Pack]
			usage[i][entry.Pack] = packUsage{used.named + int64(entry.Length), used.live + int64(entry.Length)}
		}
		for entry, err := range paced(p, p.marks.Unmarked(run)) {
			if err != nil {
				return nil, err
			}
			used := usage[i][entry.Pack]
			usage[i][entry.Pack] = packUsage{used.named + int64(entry.Length), used.live}
			p.result.ChunksRemoved++
			p.result.BytesFreed += int64(entry.Length)
		}
	}
	return usage, nil
}

// survivors writes the runs that replace those of a pass. Each new run gets packs of its own, so that a later pass can
// start at any run and still see all that lives in its packs.
type survivors struct {
	*repacker
	pass   *pass
	usage  []map[uint32]packUsage
	shrunk shrinking
	// heirs has one for each dead base.
	heirs map[chunk.Addr]heir
	// moving has the packs whose live records are copied out one by one. joinable has, for each run, the packs that no
	// other run uses.
	moving   map[uint32]bool
	joinable [][]packFile
}

// choosePacks decides which packs are rewritten or joined. It considers only sealed packs whose live chunks are all in
// the runs of the pass. If the disk has no room to rewrite all the wasteful ones, those with the least to copy go
// first.
func (sv *survivors) choosePacks() {
	saved := sv.pass.view.state.saved
	totals, users := map[uint32]packUsage{}, map[uint32][]int{}
	for i, usage := range sv.usage {
		for id, used := range usage {
			totals[id] = packUsage{totals[id].named + used.named, totals[id].live + used.live}
			if used.live > 0 {
				users[id] = append(users[id], i)
			}
		}
	}
	sv.moving, sv.joinable = map[uint32]bool{}, make([][]packFile, len(sv.usage))
	byLiveBytes := slices.SortedStableFunc(slices.Values(saved.Packs), func(a, b packFile) int {
		return cmp.Compare(totals[a.File.ID].live, totals[b.File.ID].live)
	})
	for _, p := range byLiveBytes {
		id, total := p.File.ID, totals[p.File.ID]
		if id == saved.openPack || !sv.pass.result.Full && total.named != p.Live {
			continue
		}
		// The runs of a full pass name all that lives in a sealed pack, whatever the catalog has counted.
		sv.gain[id] += total.named - p.Live
		p.Live = total.live - sv.shrunk.saved[id]
		erasure := sv.pass.erasure
		switch {
		case p.isWasteful() || sv.pass.result.Full && p.isCutShort():
			sv.moving[id] = sv.takeRoom(p.Live)
		case erasure != nil && erasure.wants(p):
			sv.moving[id] = erasure.takeRoom(p) && sv.takeRoom(p.Live)
		case len(users[id]) == 1:
			sv.joinable[users[id][0]] = append(sv.joinable[users[id][0]], p)
		}
		if moves, should := sv.moving[id]; erasure != nil && should && !moves && total.live > 0 {
			erasure.left[id] = true
		}
	}
}

// rewrite returns what replaces run i: the run itself if nothing in it changes, a new run, or none.
func (sv *survivors) rewrite(ctx context.Context, i int) ([]*index.Run, error) {
	run, joinedBefore := sv.pass.runs[i], len(sv.joined)
	if err := sv.join(ctx, sv.joinable[i]); err != nil {
		return nil, err
	}
	count := sv.pass.marks.Count(run)
	moves := slices.ContainsFunc(slices.Collect(maps.Keys(sv.usage[i])), func(id uint32) bool { return sv.moving[id] })
	isUnchanged := count == run.Count && !moves && len(sv.joined) == joinedBefore
	if isUnchanged && !run.Degraded() && !sv.pass.takesBaseFrom(run) {
		return []*index.Run{run}, nil
	}
	for id, used := range sv.usage[i] {
		sv.gain[id] -= used.named
	}
	if count == 0 {
		return nil, nil
	}
	fresh, err := sv.writeRun(ctx, []*index.Run{run}, count, sv.entries(ctx, run))
	return []*index.Run{fresh}, err
}

func (sv *survivors) entries(ctx context.Context, run *index.Run) iter.Seq2[index.Entry, error] {
	return func(yield func(index.Entry, error) bool) {
		for entry, err := range paced(sv.pass, sv.pass.marks.Entries(run)) {
			if err == nil && (sv.moving[entry.Pack] || sv.pass.losesBase(entry)) {
				entry.Location, err = sv.move(ctx, entry)
			}
			if !yield(entry, err) {
				return
			}
		}
	}
}

// move copies a record to a new pack. It stores the chunk whole if the record is damaged, rebases it if its base is
// being removed, and makes it a delta if the pass has chosen a base for it.
func (sv *survivors) move(ctx context.Context, entry index.Entry) (pack.Location, error) {
	view := sv.pass.view
	record, err := view.readEntry(entry, sv.pass.data[:])
	if dead := sv.pass.deadBases(record); err != nil || len(dead) > 0 {
		whole, err := view.GetPacked(ctx, entry.Addr)
		if erasure := sv.pass.erasure; erasure != nil && len(dead) == 0 && errors.Is(err, ErrCorrupt) {
			erasure.left[entry.Pack] = true // so that one lost chunk keeps only its own pack
			return entry.Location, nil
		} else if err != nil {
			return pack.Location{}, err
		} else if record.IsDelta() {
			return sv.put(entry.Addr, sv.rebase(entry, dead[0], whole))
		}
		record.Block = whole
	}
	if base, chosen := sv.shrunk.bases[entry.Addr]; chosen && !record.IsDelta() {
		data, err := chunk.Packed(record.Block).Unpack(nil)
		if delta := view.diff(base, data); err == nil && delta != nil {
			record = pack.Record{Base: base, Block: delta}
		}
	}
	return sv.put(entry.Addr, record)
}
