package tree

import "context"

// mergeSeams returns the keys that share a merge among cores. Its work lies in the subtrees of base that neither side
// has kept. They are sought from the top down, until there are enough.
func mergeSeams(ctx context.Context, base, ours, theirs Tree) (seams [][]byte, _ error) {
	const enough = 8
	var contested []subtree
	sides := []keeper{{Tree: theirs}, {Tree: ours}}
	for nodes := []*Node{base.Root}; len(nodes) > 0 && nodes[0].level > 0; {
		var err error
		if contested, err = keptByNone(ctx, nodes, sides); err != nil {
			return nil, err
		} else if len(contested) >= enough || nodes[0].level == 1 {
			break
		}
		nodes = make([]*Node, len(contested))
		for i, s := range contested {
			if nodes[i], err = base.Source.child(ctx, s.node, s.index); err != nil {
				return nil, err
			}
		}
	}
	nodes, err := guessNodes(ctx, base.Source, contested, sides)
	if err != nil {
		return nil, err
	}
	parts := min(partsForNodes(nodes), len(contested))
	for i := 1; i < parts; i++ {
		s := contested[i*len(contested)/parts-1]
		seams = append(seams, append([]byte{}, s.node.keys.at(s.index)...))
	}
	return seams, nil
}

// guessNodes estimates how many nodes a merge writes, from the children of a few contested subtrees. Those of a replay
// mostly have none that both sides changed, and those of a branch that has long gone its own way have dozens.
func guessNodes(ctx context.Context, base Source, contested []subtree, sides []keeper) (int, error) {
	const samples = 2
	if len(contested) < samples || contested[0].node.level == 1 {
		return len(contested), nil
	}
	var nodes [samples]*Node
	for i := range nodes {
		s := contested[(2*i+1)*len(contested)/(2*samples)]
		var err error
		if nodes[i], err = base.child(ctx, s.node, s.index); err != nil {
			return 0, err
		}
	}
	below, err := keptByNone(ctx, nodes[:], sides)
	return len(contested) * (samples + len(below)*int(nodes[0].level)) / samples, err
}

func keptByNone(ctx context.Context, nodes []*Node, sides []keeper) (lost []subtree, err error) {
	for _, n := range nodes {
		for i := range n.count {
			kept := false
			for side := 0; side < len(sides) && !kept; side++ {
				if kept, err = sides[side].keeps(ctx, subtree{n, i}); err != nil {
					return nil, err
				}
			}
			if !kept {
				lost = append(lost, subtree{n, i})
			}
		}
	}
	return lost, nil
}

// keeper is a tree that is asked for subtrees of an earlier version, mostly for one after another.
type keeper struct {
	Tree
	// last is where it looked for the one before.
	last frame
}

func (k *keeper) keeps(ctx context.Context, s subtree) (bool, error) {
	isThere := func() bool { return k.last.valid() && subtree(k.last).addr() == s.addr() }
	if k.last.index++; k.last.node != nil && isThere() {
		return true, nil
	}
	reached := k.Layout.atLeast(ctx, s.node.keys.at(s.index))
	for n := k.Root; n.level >= s.node.level; {
		i, err := n.search(0, reached)
		if err != nil || i == n.count {
			return false, err
		} else if n.level == s.node.level {
			k.last = frame{n, i}
			return isThere(), nil
		}
		if n, err = k.Source.child(ctx, n, i); err != nil {
			return false, err
		}
	}
	return false, nil
}
