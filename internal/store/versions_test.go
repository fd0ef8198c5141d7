package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestAnEarlierDirectoryOpensWhole reads what a build from before seals and deltas left when it was killed.
// Never make those files again: stored data must open in every later release.
func TestAnEarlierDirectoryOpensWhole(t *testing.T) {
	opts := testOptions(nil)
	opts.Dir, opts.KeepHistory = t.TempDir(), true
	require.NoError(t, os.CopyFS(opts.Dir, os.DirFS("testdata/version1")))
	f := newFixture(t, opts, defaultLimits())
	for range 2 {
		verified, err := f.Verify(t.Context(), nil)
		require.NoError(t, err)
		require.Equal(t, Verified{Position: 15, Refs: 9, Entries: 15, Chunks: 74, Bytes: 9790, Problems: []string{}}, verified)
		require.Equal(t, "17c98b91fcfe", f.Head().Hash.String())
		f.mustCollect(CollectOptions{Full: true})
		f.reopen()
	}
}
