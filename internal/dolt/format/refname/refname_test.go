package refname_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
)

func TestNames(t *testing.T) {
	for _, name := range []string{"main", "team/ada/fix-1.2", "a@b", strings.Repeat("z", 32),
		strings.Repeat("a", refname.MaxLength)} {
		require.NoError(t, refname.Check(name))
	}
	for _, name := range []string{
		"", "HEAD", "-", "a b", "a\x00", "é", "a..b", "a@{1}", "a^", "a~1", "a:b", "a/", "/a", "a//b", "a.", "a/.b",
		"a.lock/b",
		strings.Repeat("a", 32), strings.Repeat("a", refname.MaxLength+1),
	} {
		require.Error(t, refname.Check(name), name)
	}
	require.NoError(t, refname.CheckDatabase("Städte 2024"))
	for _, name := range []string{"", "org/atlas", "atlas ", "a\n", "\xff", strings.Repeat("a", 65)} {
		require.Error(t, refname.CheckDatabase(name), name)
	}
}
