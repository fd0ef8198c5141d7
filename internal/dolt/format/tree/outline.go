package tree

import (
	"context"
	"encoding/binary"
	"sort"
)

// AppendOutline appends bytes that two trees share only if they have the same entries in a range. It costs about as much
// as a search, and for a wide range other entries count too. The tree must be in order.
func (t Tree) AppendOutline(ctx context.Context, outline []byte, within Range) ([]byte, error) {
	return t.Source.appendOutline(ctx, outline, t.Root, within)
}

func (s Source) appendOutline(ctx context.Context, outline []byte, n *Node, within Range) ([]byte, error) {
	first := sort.Search(n.count, func(i int) bool { return within(n.keys.at(i)) >= 0 })
	end := first
	for end < n.count && within(n.keys.at(end)) == 0 {
		end++
	}
	if n.level > 0 { // whose keys are the last of each child
		end = min(end+1, n.count)
	}
	for i := first; i < end; i++ {
		if n.level == 0 || end-first > 2 {
			outline = binary.AppendUvarint(outline, uint64(n.level))
			for _, part := range [...][]byte{n.keys.at(i), n.values.at(i)} {
				outline = append(binary.AppendUvarint(outline, uint64(len(part))), part...)
			}
			continue
		}
		child, err := s.child(ctx, n, i)
		if err == nil {
			outline, err = s.appendOutline(ctx, outline, child, within)
		}
		if err != nil {
			return nil, err
		}
	}
	return outline, nil
}
