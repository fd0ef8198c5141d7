package remote

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A pushed commit can name any address, and its maker can then read what lies there. So a limited user may build only
// on chunks in that user's reach, and must bring the others even if the node has them. To deny having a chunk is always
// safe, and costs its upload. So the look for the chunks that a client asks about may give up.

const (
	// maxLooked bounds the chunks that one question makes the node read, and maxLookedAgain those of them that lie under
	// chunks which the client is known to have left unchanged.
	maxLooked      = 1 << 20
	maxLookedAgain = 1 << 12
	// maxUnchanged and maxBases bound a reach's hints.
	maxUnchanged = 1 << 20
	maxBases     = 16
)

// hints say where the chunks of a push in progress are likely to be. Dolt asks about the children of each chunk that
// the node lacks. So the next lie under the old chunks which it has replaced, and about which it did not ask.
type hints struct {
	unchanged map[chunk.Addr]bool
	// bases are the commits that were last asked about.
	bases []chunk.Addr
}

// openTo returns the uploads on which a user may build.
func (files fileSet) openTo(rights *access.Rights) fileSet {
	if rights.Role >= access.ReadOnly {
		return files
	}
	return slices.DeleteFunc(slices.Clone(files), func(file *upload) bool { return file.key.user != rights.Name })
}

// withheld returns those of addrs that the view has, and that the caller is not known to be allowed.
func (s *Server) withheld(
	ctx context.Context, c *caller, view repo.View, database string, addrs []chunk.Addr,
) (map[chunk.Addr]bool, error) {
	r := s.reaches.of(c.rights(), database)
	if r == nil {
		return nil, nil
	}
	served := s.sessions.rootOf(c.on(database))
	f, done := s.newFinder(database, served)
	defer done()
	r.mu.Lock()
	defer r.mu.Unlock()
	l := &look{reach: r, finder: f, wanted: map[chunk.Addr]bool{}, lowest: rankMap, seen: map[chunk.Addr]bool{}}
	for _, addr := range addrs {
		if err := l.want(ctx, view, addr); err != nil {
			return nil, err
		}
	}
	if len(l.wanted) > 0 {
		present, opened, err := s.makeRoot(ctx, c, database, nil)
		if err != nil {
			return nil, err
		}
		defer opened.Release()
		r.add(present.addr)
		if err := l.under(ctx, append(slices.Clone(r.hints.bases), served, present.addr)); err != nil {
			return nil, err
		}
	}
	for addr := range l.wanted {
		if found, err := inVisibleHistory(ctx, r.rights, view, database, addr); err != nil {
			return nil, err
		} else if found {
			r.add(addr)
			delete(l.wanted, addr)
		}
	}
	return l.wanted, nil
}

// A chunk can lie only under one of a higher rank, except that commits and maps of names lie under their like. The rank
// of a node in a tree of rows is its level.
const (
	rankBlob   = -1
	rankSchema = 1000 + iota
	rankTable
	rankRootValue
	rankCommit
	rankTag
	rankMap
)

// ranksOf returns the rank of a chunk for a look that wants it, and for one that passes through it.
func ranksOf(data []byte) (wanted, passed int) {
	switch serial.KindOf(data) {
	case serial.KindTupleMap, serial.KindClosure:
		node, _ := serial.DecodeNode(data) // a malformed one is taken for a leaf
		return int(node.Level), int(node.Level)
	case serial.KindBlob:
		return rankBlob, 0
	case serial.KindSchema, serial.KindForeignKeys:
		return rankSchema, rankBlob
	case serial.KindTable:
		return rankTable, rankTable
	case serial.KindRootValue:
		return rankRootValue, rankRootValue
	case serial.KindCommit:
		return rankCommit, rankCommit
	case serial.KindTag:
		return rankTag, rankTag
	case serial.KindStoreRoot, serial.KindAddressMap:
		return rankSchema, rankMap
	default:
		return 0, rankSchema
	}
}

// look is a search for some chunks under the heads that a user may read, breadth first. It leaves out their history.
type look struct {
	*reach
	finder *finder
	wanted map[chunk.Addr]bool
	// lowest is the least rank of the wanted chunks.
	lowest int
	seen   map[chunk.Addr]bool
}

func (l *look) want(ctx context.Context, view repo.View, addr chunk.Addr) error {
	if stored, err := view.Has(addr); !stored || err != nil {
		return err
	}
	data, err := view.Get(ctx, addr)
	if err != nil {
		return err
	}
	rank, _ := ranksOf(data)
	if h := &l.hints; rank == rankCommit {
		h.bases = append(h.bases[max(0, len(h.bases)-maxBases+1):], addr)
	} else if len(h.unchanged) < maxUnchanged {
		h.unchanged[addr] = true
	}
	if !l.has(addr) {
		l.wanted[addr] = true
		l.lowest = min(l.lowest, rank)
	}
	return nil
}

// under looks under those of the tops that are allowed.
func (l *look) under(ctx context.Context, tops []chunk.Addr) (err error) {
	queue := slices.DeleteFunc(tops, func(addr chunk.Addr) bool { return !l.has(addr) })
	var postponed []chunk.Addr
	for ; len(queue) > 0 && len(l.wanted) > 0 && len(l.seen) < maxLooked && err == nil; queue = queue[1:] {
		if l.hints.unchanged[queue[0]] {
			postponed = append(postponed, queue[0])
		} else {
			queue, err = l.visit(ctx, queue, queue[0])
		}
	}
	// The hints of a user who pushes twice at once are mixed.
	for i := 0; i < min(len(postponed), maxLookedAgain) && len(l.wanted) > 0 && err == nil; i++ {
		postponed, err = l.visit(ctx, postponed, postponed[i])
	}
	return err
}

// visit allows the wanted children of a chunk, and adds to the queue those that may have others under them.
func (l *look) visit(ctx context.Context, queue []chunk.Addr, addr chunk.Addr) ([]chunk.Addr, error) {
	if l.seen[addr] {
		return queue, nil
	}
	l.seen[addr] = true
	data, err := l.finder.read(ctx, addr)
	if err = errors.Join(err, turns.Step(ctx)); data == nil || err != nil {
		return queue, err
	}
	_, rank := ranksOf(data)
	if rank <= l.lowest {
		return queue, nil
	}
	children, err := serial.Format{}.Children(nil, data)
	var history []chunk.Addr
	if rank == rankCommit {
		history = serial.Format{}.Parents(data)
	}
	mayHold := rank >= rankSchema || l.lowest < max(rank-1, 0) && (rank > 0 || serial.KindOf(data) != serial.KindClosure)
	for _, child := range children {
		if l.wanted[child] {
			delete(l.wanted, child)
			l.add(child)
		}
		if mayHold && !l.seen[child] && !slices.Contains(history, child) {
			queue = append(queue, child)
		}
	}
	return queue, err
}

// mustBring reports whether the caller's push must bring a chunk that the view has. If its files lack the chunk, the
// node once admitted to having it, and may have forgotten why: so this search does not give up.
func (p *push) mustBring(ctx context.Context, view repo.View, f *finder, addr chunk.Addr) (bool, error) {
	r := p.server.reaches.of(p.rights, p.database)
	if r == nil {
		return false, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.has(addr) {
		return false, nil
	}
	if file, err := p.known.holder(addr); file != nil || err != nil {
		return true, err
	}
	if found, err := inVisibleHistory(ctx, p.rights, view, p.database, addr); found || err != nil {
		return false, err
	}
	err := p.server.search(ctx, p.caller, f, r, addr)
	if errors.Is(err, access.ErrDenied) {
		return true, nil
	}
	return false, err
}

// inVisibleHistory reports whether a chunk is a commit under a ref that the user may read, or the root value of one.
// When Dolt pushes a commit that the node has, it sends a working set with that commit's root value, and gives up if
// the node then denies having it.
func inVisibleHistory(
	ctx context.Context, rights *access.Rights, view repo.View, database string, addr chunk.Addr,
) (bool, error) {
	data, err := view.Get(ctx, addr)
	kind := serial.KindOf(data)
	if err != nil || kind != serial.KindCommit && kind != serial.KindRootValue {
		return false, err
	}
	heads := map[chunk.Addr]*commit.Commit{}
	for live, err := range rights.Filter(view).Refs(database, "refs/") {
		if err == nil && heads[live.Target] == nil {
			heads[live.Target], err = commit.Peel(ctx, view, live.Target)
		}
		if err != nil {
			return false, err
		}
	}
	if kind == serial.KindRootValue {
		for c, err := range commit.Log(ctx, view, slices.Collect(maps.Values(heads))...) {
			if err = errors.Join(err, ctx.Err()); err != nil || c.Root == addr {
				return err == nil, err
			}
		}
		return false, nil
	}
	wanted, err := commit.Load(ctx, view, addr)
	if err != nil {
		return false, err
	}
	for _, head := range heads {
		if under, err := commit.IsAncestor(ctx, tree.Source{Chunks: view}, wanted, head); under || err != nil {
			return under, err
		}
	}
	return false, nil
}
