package tree

import "context"

// Number gives a key a number that does not fall as keys rise, such as its leading integer. It only says where in a
// node to look first. Each probe of a binary search is likely to miss the CPU's caches, and a good guess needs two.
type Number func(key []byte) int64

// Numbered returns the layout with a Number for its keys.
func (l Layout) Numbered(number Number) Layout {
	l.number = number
	return l
}

// SeekNear is Seek for a place among the keys with about this number.
func (t Tree) SeekNear(ctx context.Context, number int64, reached Predicate) (*Cursor, error) {
	g := guesser{number: t.Layout.number, goal: number}
	return t.descend(ctx, func(n *Node) (int, error) { return g.search(n, reached) })
}

// guesser searches the nodes on one way down a tree. Without a Number it makes binary searches.
type guesser struct {
	number Number
	goal   int64
	// low and high bound the numbers in the next node, as its parent tells. They are equal if it did not.
	low, high int64
}

// guessSteps are the distances from one probe near a guess to the next. A binary search takes over after them, so
// uneven keys cost only these few probes more.
var guessSteps = [...]int{1, 2, 6, 0}

// search gives the result of Node.search, but first probes where the goal would be if the keys were evenly spread.
func (g *guesser) search(n *Node, reached Predicate) (int, error) {
	if g.number == nil || n.count == 0 {
		return n.search(0, reached)
	}
	if g.low == g.high {
		g.low, g.high = g.number(n.keys.at(0)), g.number(n.keys.at(n.count-1))
	}
	share := (float64(g.goal) - float64(g.low)) / max(float64(g.high)-float64(g.low), 1)
	probe, low, high := min(int(min(max(share, 0), 1)*float64(n.count)), n.count-1), 0, n.count
	for _, step := range guessSteps {
		if probe < low || probe >= high {
			break
		}
		if yes, err := reached(n.keys.at(probe)); err != nil {
			return 0, err
		} else if yes {
			high, probe = probe, probe-step
		} else {
			low, probe = probe+1, probe+step
		}
	}
	i, err := n.searchBetween(low, high, reached)
	g.low, g.high = 0, 0
	if n.level > 0 && 0 < i && i < n.count {
		g.low, g.high = g.number(n.keys.at(i-1)), g.number(n.keys.at(i))
	}
	return i, err
}
