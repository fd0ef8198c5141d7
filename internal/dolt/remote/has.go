package remote

import (
	"context"
	"errors"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// HasChunks reports a chunk only if everything under it is there too, because Dolt sends nothing below such a chunk.
// A follower, which takes no push, also reports what it can read through.
func (s *Server) HasChunks(ctx context.Context, request *remotesapi.AddrsRequest) (*remotesapi.HasReply, error) {
	c, addrs, err := s.authorizeChunks(ctx, request.Path, request.Addrs)
	if err != nil {
		return nil, err
	}
	files, view, err := s.holdings(ctx, request.Path)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	files, err = s.wholeUploads(ctx, view, files, c.on(request.Path), addrs)
	if err != nil {
		return nil, err
	}
	// collected has the heads that only the root store still has, without anything under them.
	present, collected := make([]bool, len(addrs)), make(map[chunk.Addr]bool)
	prefetch(view, addrs)
	files = files.openTo(c.rights())
	withheld, err := s.withheld(ctx, c, view, request.Path, addrs)
	if err != nil {
		return nil, err
	}
	rights := c.rights()
	finder, done := s.newFinder(request.Path, s.sessions.rootOf(c.on(request.Path)))
	defer done()
	earlier, doneEarlier := s.newFinder(request.Path, s.sessions.refusedRootOf(c.on(request.Path)))
	defer doneEarlier()
	for i, addr := range addrs {
		if present[i], err = has(view, files, addr); err != nil {
			return nil, err
		} else if present[i] {
			uploaded, _ := files.holder(addr)
			present[i] = !withheld[addr] || uploaded != nil
			continue
		}
		if present[i] = finder.ownSessionKeeps(rights, addr) || earlier.ownSessionKeeps(rights, addr); present[i] {
			continue // Dolt gives up if a collection changes the answer during a push
		}
		if data, err := s.rootStore.Get(ctx, addr); err == nil {
			if kind := serial.KindOf(data); kind == serial.KindCommit || kind == serial.KindTag {
				collected[addr] = false
			} else {
				present[i] = true
				continue
			}
		}
		if _, remote := view.(chunk.Remote); remote {
			if present[i], err = repo.Finds(ctx, view, addr); err != nil {
				return nil, err
			}
		}
	}
	if err := s.markOwnHeads(ctx, c.on(request.Path), collected); err != nil {
		return nil, err
	}
	reply := new(remotesapi.HasReply)
	for i, addr := range addrs {
		if !present[i] && !collected[addr] {
			reply.Absent = append(reply.Absent, int32(i))
		}
	}
	return reply, nil
}

// markOwnHeads makes the one exception to HasChunks' rule: a collected head is present if the client's old root has it.
// Dolt will not edit a ref map with an absent head, and does not read a newer root until it has tried a Commit.
func (s *Server) markOwnHeads(ctx context.Context, from connection, collected map[chunk.Addr]bool) error {
	if len(collected) == 0 {
		return nil
	}
	root, err := s.rootStore.pinOf(from)
	if err != nil {
		return err
	}
	refs, _, err := s.roots.recall(ctx, from.database, root)
	if errors.Is(err, ingest.ErrUnseen) { // it got its root on an earlier connection, so that could be any
		for addr := range collected {
			collected[addr] = true
		}
		return nil
	} else if err != nil {
		return err
	}
	for entry, err := range refs.All(ctx) {
		if err != nil {
			return err
		}
		if _, asked := collected[chunk.Addr(entry.Value)]; asked {
			collected[chunk.Addr(entry.Value)] = true
		}
	}
	return nil
}

func has(view repo.View, files fileSet, addr chunk.Addr) (bool, error) {
	if present, err := view.Has(addr); present || err != nil {
		return present, err
	}
	file, err := files.holder(addr)
	return file != nil, err
}
