package cargo

import (
	"context"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/ledger"
)

// findBases guesses which old chunk each new one replaces, knowing nothing of the format but a chunk's children:
// a new target replaces the old one, and a new child replaces the nearest child that its parent lost.
// A wrong guess costs only bytes.
func findBases(ctx context.Context, format chunk.Format, old chunk.Getter, updates []ledger.Update, chunks []chunk.Chunk) (map[chunk.Addr]chunk.Chunk, error) {
	unpaired := make(map[chunk.Addr][]byte, len(chunks))
	for _, c := range chunks {
		unpaired[c.Addr] = c.Data
	}
	type pair struct{ next, base chunk.Addr }
	var todo []pair
	for _, u := range updates {
		if u.Expect.Exists() {
			todo = append(todo, pair{u.Target, u.Expect.Target})
		}
	}
	bases := make(map[chunk.Addr]chunk.Chunk, len(chunks))
	var children, before []chunk.Addr
	for ; len(todo) > 0; todo = todo[1:] {
		p := todo[0]
		data, isNew := unpaired[p.next]
		if !isNew {
			continue
		}
		delete(unpaired, p.next)
		baseData, err := old.Get(ctx, p.base)
		if chunk.IsMissing(err) {
			continue // the ref has moved on, so the proposal will be refused
		} else if err != nil {
			return nil, err
		}
		bases[p.next] = chunk.Chunk{Addr: p.base, Data: baseData}
		if children, err = format.Children(children[:0], data); err != nil {
			return nil, err
		}
		if before, err = format.Children(before[:0], baseData); err != nil {
			return nil, err
		}
		lost := lostChildren(before, children)
		for i, child := range children {
			if _, isNew := unpaired[child]; !isNew || len(lost) == 0 {
				continue
			}
			for len(lost) > 1 && lost[1]-i < i-lost[0] {
				lost = lost[1:]
			}
			todo = append(todo, pair{child, before[lost[0]]})
		}
	}
	return bases, nil
}

// lostChildren returns, in order, the places in before whose addresses are not in after.
func lostChildren(before, after []chunk.Addr) (places []int) {
	before, after, start := chunk.Unshared(before, after)
	kept := make(map[chunk.Addr]bool, len(after))
	for _, addr := range after {
		kept[addr] = true
	}
	for i, addr := range before {
		if !kept[addr] {
			places = append(places, start+i)
		}
	}
	return places
}
