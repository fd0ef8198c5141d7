package patch_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
)

// A tree whose root is nearly full gains and loses a level as it is edited, so the versions of a merge differ in height.
func TestAMergeOfTreesOfDifferentHeightsSendsNoRowAgain(t *testing.T) {
	t.Run("two levels or three", func(t *testing.T) { checkHeights(t, 8, 2) })
	t.Run("three levels or four", func(t *testing.T) { checkHeights(t, 80, 3) })
}

func checkHeights(t *testing.T, keySize, highLevel int) {
	const edited, valueSize = 150, 128
	// Edits keep the size of each entry, and so the height. No value can be compressed.
	random := rand.NewChaCha8([32]byte{})
	value := func() string {
		noise := make([]byte, valueSize-1)
		_, _ = random.Read(noise)
		return "v" + string(noise)
	}
	long := func(number int) string { return fmt.Sprintf("%0*d", keySize, number) }
	spread := func(count, remainder int) map[string]string {
		edits := map[string]string{}
		for i := range edited {
			edits[long(count/edited*i+remainder)] = value()
		}
		return edits
	}
	// One more row at the end of low makes it high.
	o, count := newOrigin(t, nil), 0
	low, high := o.tree, o.tree
	for step := 4096; step > 0; {
		more := map[string]string{}
		for i := range step {
			more[long(count+i)] = value()
		}
		if high = o.apply(t, low, more); high.Root.Level() < highLevel {
			low, count = high, count+step
		} else {
			step /= 2
		}
	}
	all := o.chunks

	bytesOf := func(base tree.Tree, ourEnd, theirEnd map[string]string, isReplayed bool) int {
		o := newOrigin(t, nil)
		maps.Copy(o.chunks, all)
		base.Source.Chunks = o
		with := func(edits, end map[string]string) map[string]string {
			maps.Copy(edits, end)
			return edits
		}
		theirTree := o.apply(t, base, with(spread(count, 1), theirEnd))
		theirs := o.commit(t, o.moveTo(t, theirTree))
		ourTree := o.apply(t, base, with(spread(count, 2), ourEnd))
		head := ourTree
		if isReplayed {
			head = o.apply(t, ourTree, with(spread(count, 3), nil))
		}
		ours := o.commit(t, o.moveTo(t, head))
		o.tree = ourTree
		merged := o.merged(t, base, theirTree)
		if o.tree = head; isReplayed {
			merged = o.merged(t, ourTree, merged)
		}
		return sent{o.commit(t, o.moveTo(t, merged), ours.to, theirs.to), theirs.to}.arrives(t, format, asKnown)
	}
	grow, shrink := map[string]string{long(count): value()}, map[string]string{long(count): ""}
	for _, isReplayed := range []bool{false, true} {
		uneven := []int{
			bytesOf(low, grow, nil, isReplayed), bytesOf(low, nil, grow, isReplayed),
			bytesOf(high, shrink, nil, isReplayed), bytesOf(high, nil, shrink, isReplayed),
		}
		t.Log(uneven)
		require.Less(t, slices.Max(uneven), edited*valueSize/2, "rows of a parent were sent again")
	}
}
