package patch_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// drawEdits has keys of one parity, so that two sides need not overlap. Long keys make deep trees.
func drawEdits(t testing.TB, random *rand.Rand, o *origin, keySize, parity int) map[string]string {
	const space = 1500
	edits, start, scattered, deleting := map[string]string{}, random.IntN(space), random.IntN(2) == 0, random.IntN(4) == 0
	for i := range 1 << random.IntN(9) {
		number := start + i
		if scattered {
			number, deleting = random.IntN(space), random.IntN(4) == 0
		}
		value := strings.Repeat(fmt.Sprint(random.Uint32()), 1+random.IntN(1<<random.IntN(6)))
		if deleting {
			value = ""
		} else if random.IntN(20) == 0 {
			value = o.outOfLine(t, value)
		}
		edits[fmt.Sprintf("%0*d", keySize, 2*number+parity)] = value
	}
	return edits
}

func (o *origin) spliced(t testing.TB, edits map[string]string, count int) tree.Tree {
	var parts []tree.Tree
	var seams [][]byte
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(edits)), len(edits)/count+1) {
		share := map[string]string{}
		for _, key := range keys {
			share[key] = edits[key]
		}
		parts, seams = append(parts, o.apply(t, o.tree, share)), append(seams, []byte(keys[0]))
	}
	whole, err := tree.Splice(t.Context(), o, parts, seams[1:])
	require.NoError(t, err)
	return whole
}

func (o *origin) merged(t testing.TB, base, theirs tree.Tree) tree.Tree {
	merged, err := tree.Merge(t.Context(), o, base, o.tree, theirs)
	require.NoError(t, err)
	return merged
}

// sent is a change, and the commit that it merges, if any.
type sent struct {
	change
	merges chunk.Addr
}

// waysToChange are those in which a transaction's trees come about.
var waysToChange = map[string]func(t *testing.T, o *origin, draw func(parity int) map[string]string) sent{
	"one editor": func(t *testing.T, o *origin, draw func(int) map[string]string) sent {
		return sent{change: o.edit(t, draw(0))}
	},
	"parts": func(t *testing.T, o *origin, draw func(int) map[string]string) sent {
		return sent{change: o.moveTo(t, o.spliced(t, draw(1), 5))}
	},
	"several statements": func(t *testing.T, o *origin, draw func(int) map[string]string) sent {
		o.tree = o.apply(t, o.spliced(t, draw(0), 3), draw(1))
		return sent{change: o.edit(t, draw(0))}
	},
	"a replay": func(t *testing.T, o *origin, draw func(int) map[string]string) sent {
		base := o.tree
		o.edit(t, draw(0))
		return sent{change: o.moveTo(t, o.merged(t, base, o.apply(t, base, draw(1))))}
	},
	"a merge": func(t *testing.T, o *origin, draw func(int) map[string]string) sent {
		base := o.tree
		theirs, theirTree := o.commit(t, o.edit(t, draw(1))), o.tree
		o.tree = base
		ours := o.commit(t, o.edit(t, draw(0)))
		return sent{o.commit(t, o.moveTo(t, o.merged(t, base, theirTree)), ours.to, theirs.to), theirs.to}
	},
}

// arrives packs a change with such lineages, and has a node that lacks all else unpack it. It returns the bytes.
func (s sent) arrives(t *testing.T, with chunk.Format, alter func(*chunk.Lineage) *chunk.Lineage) int {
	commit, old := s.commit(), s.before(t)
	known := commit.Lineage
	commit.Format, commit.Lineage = with, func(addr chunk.Addr) *chunk.Lineage { return alter(known(addr)) }
	if !s.merges.IsZero() {
		commit.Merged = s.merges
		theirs, _ := reached(t, s.all, s.merges)
		maps.Copy(old, theirs)
	}
	packed, promised, err := commit.PackAndKeep(t.Context())
	require.NoError(t, err)
	contents, err := bundle.Unpack(t.Context(), format, old, packed)
	require.NoError(t, err)
	require.Equal(t, promised.Chunks, contents.Chunks)
	got, _ := reached(t, chunk.Either(verified(t, old, contents), old), s.to)
	want, isWhole := reached(t, s.all, s.to)
	require.True(t, isWhole && len(got) == len(want))
	return len(packed)
}

func asKnown(l *chunk.Lineage) *chunk.Lineage { return l }
func unknown(*chunk.Lineage) *chunk.Lineage   { return nil }

// eachChange calls check with a history of random changes of each way.
func eachChange(t *testing.T, rounds int, check func(t *testing.T, changes []sent)) {
	for name, change := range waysToChange {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var changes []sent
			for seed, keySize := range []int{8, 100, 900} {
				random, o := rand.New(rand.NewPCG(uint64(seed), uint64(len(name)))), newOrigin(t, nil)
				for range rounds {
					changes = append(changes, change(t, o, func(parity int) map[string]string {
						return drawEdits(t, random, o, keySize, parity)
					}))
				}
			}
			check(t, changes)
		})
	}
}

func TestLineagesGiveTheSameChunksAsComparingAndNoMoreBytes(t *testing.T) {
	eachChange(t, 20, func(t *testing.T, changes []sent) {
		traced, compared := 0, 0
		for _, c := range changes {
			traced, compared = traced+c.arrives(t, format, asKnown), compared+c.arrives(t, format, unknown)
		}
		t.Logf("%d bytes by lineages, %d by comparing", traced, compared)
		require.Less(t, traced, compared*103/100)
	})
}

func TestAWrongLineageCostsOnlyBytes(t *testing.T) {
	eachChange(t, 8, func(t *testing.T, changes []sent) {
		for i, c := range changes {
			c.arrives(t, format, func(l *chunk.Lineage) *chunk.Lineage {
				if l == nil || len(l.Runs) == 0 {
					return l
				}
				wrong, random := *l, rand.New(rand.NewPCG(uint64(i), uint64(l.Runs[0].Source[0])))
				wrong.Runs = slices.Clone(l.Runs)
				run, other := &wrong.Runs[random.IntN(len(l.Runs))], l.Runs[random.IntN(len(l.Runs))]
				switch change := uint16(random.IntN(7) - 3); random.IntN(6) {
				case 0:
					run.From += change
				case 1:
					run.At += change
				case 2:
					run.Count += change
				case 3:
					run.IsRevised = !run.IsRevised
				case 4:
					run.Source = other.Source
				}
				return &wrong
			})
		}
	})
}

// pairingCount counts the nodes whose keys are read in order to pair their children.
type pairingCount struct {
	chunk.Format
	nodes atomic.Int64
}

func (p *pairingCount) Keys(dst [][]byte, data []byte) [][]byte {
	p.nodes.Add(1)
	return p.Format.Keys(dst, data)
}

func TestOnlyTheRootOfAnEditedTreeIsPaired(t *testing.T) {
	const count = 50_000
	for _, name := range []string{"one editor", "parts", "several statements", "a merge"} {
		random, o := rand.New(rand.NewPCG(7, 1)), newOrigin(t, rows(count))
		c := waysToChange[name](t, o, func(parity int) map[string]string {
			edits := map[string]string{}
			for range 300 {
				edits[key(2*random.IntN(count)+parity)] = []string{"a new value", ""}[random.IntN(2)]
			}
			return edits
		})
		traced, compared := pairingCount{Format: format}, pairingCount{Format: format}
		c.arrives(t, &traced, asKnown)
		c.arrives(t, &compared, unknown)
		// A pairing reads two nodes. A merge pairs its commit too, and the root of its first part, and all with both sides.
		most := int64(2)
		if !c.merges.IsZero() {
			most = 10
		}
		require.LessOrEqual(t, traced.nodes.Load(), most, name)
		require.Greater(t, compared.nodes.Load(), 2*most, name)
	}
}
