package refname

import (
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/relaychain/relaychain/internal/ledger"
)

func TestTwinAgreesWithASearchOfAllBranches(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.StringMatching(`[aAbB1]{1,4}`)
		branches, name := rapid.SliceOfN(names, 0, 60).Draw(t, "branches"), names.Draw(t, "name")
		slices.Sort(branches)
		twin, err := Twin(name, func(prefix string) iter.Seq2[ledger.LiveRef, error] {
			return func(yield func(ledger.LiveRef, error) bool) {
				for _, branch := range branches {
					if ref := Branch(branch); strings.HasPrefix(ref, prefix) {
						require.False(t, yield(ledger.LiveRef{Ref: ledger.Ref{Name: ref}}, nil), "only the first is read")
						return
					}
				}
			}
		})
		require.NoError(t, err)
		twins := slices.DeleteFunc(branches, func(b string) bool { return b == name || !strings.EqualFold(b, name) })
		if len(twins) == 0 {
			require.Empty(t, twin)
		} else {
			require.Contains(t, twins, twin)
		}
	})
}
