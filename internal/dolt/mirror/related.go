package mirror

import (
	"context"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// maxSampledRefs bounds the refs whose history is looked at, on each side.
const maxSampledRefs = 32

// checkRelated refuses moves that would replace a database with another one, before anything large is fetched.
// The two are related if a ref stays as it is, or if refs on both sides go back to the same first commit.
// A ref whose change is withheld does not count as staying.
func checkRelated(
	ctx context.Context, view repo.View, database string, source ingest.Source, moves []ingest.Move, held []withheld,
) error {
	var ours, theirs []chunk.Addr
	for ref, err := range view.Refs(database, "") {
		if err != nil {
			return err
		}
		if ref.IsProperty() {
			continue
		}
		_, moved := slices.BinarySearchFunc(moves, ref.Name, func(m ingest.Move, name string) int {
			return strings.Compare(m.Ref, name)
		})
		if !moved && !slices.ContainsFunc(held, func(h withheld) bool { return h.ref == ref.Name }) {
			return nil
		}
		ours = sample(ours, ref.Target)
	}
	if len(ours) == 0 {
		return nil
	}
	origins := make(map[chunk.Addr]bool)
	for _, target := range ours {
		first, err := origin(ctx, view, target)
		if err != nil {
			return err
		}
		origins[first] = true
	}
	for _, move := range moves {
		theirs = sample(theirs, move.To)
	}
	for _, target := range theirs {
		if first, err := origin(ctx, oneByOne{source}, target); err != nil || origins[first] {
			return err
		}
	}
	return ErrUnrelated
}

func sample(targets []chunk.Addr, target chunk.Addr) []chunk.Addr {
	if target.IsZero() || len(targets) == maxSampledRefs || slices.Contains(targets, target) {
		return targets
	}
	return append(targets, target)
}

func origin(ctx context.Context, chunks chunk.Getter, target chunk.Addr) (chunk.Addr, error) {
	head, err := commit.Peel(ctx, chunks, target)
	if err != nil {
		return chunk.Addr{}, err
	}
	return commit.First(ctx, tree.Source{Chunks: chunks}, head)
}
