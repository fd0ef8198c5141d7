package refs

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryYieldsTheBlockOfEveryKey(t *testing.T) {
	const keys = 5000
	hash := func(i int) uint64 { return hashOf(fmt.Append(nil, i)) }
	d := make(directory, keys+1)
	for i := range keys {
		d.add(hash(i), i/10)
	}
	for i := range keys {
		require.Contains(t, slices.Collect(d.blocks(hash(i))), i/10)
	}
}
