package refname

import (
	"iter"
	"strings"

	"github.com/relaychain/relaychain/internal/ledger"
)

// Twin returns a branch whose name differs from name only in letter case, or "". Dolt cannot list the branches of a
// database that has such a pair. refs yields the refs with a prefix, in order, and is asked only for the first.
//
// It follows the spellings that some branch begins with, so its cost depends on the name, not on the number of branches.
func Twin(name string, refs func(prefix string) iter.Seq2[ledger.LiveRef, error]) (string, error) {
	// first is the first branch that begins with prefix.
	type spelling struct{ prefix, first string }
	ref := Branch(name)
	live := []spelling{{prefix: BranchPrefix}}
	for i := len(BranchPrefix); i < len(ref) && len(live) > 0; i++ {
		letters := []string{strings.ToUpper(ref[i : i+1])}
		if lower := strings.ToLower(letters[0]); lower != letters[0] {
			letters = append(letters, lower)
		}
		var next []spelling
		for _, s := range live {
			for _, letter := range letters {
				prefix := s.prefix + letter
				// Past its last letter, the name's own spelling can only lead to itself.
				if rest := ref[i+1:]; strings.HasPrefix(ref, prefix) && strings.ToLower(rest) == strings.ToUpper(rest) {
					continue
				}
				if strings.HasPrefix(s.first, prefix) {
					next = append(next, spelling{prefix, s.first})
					continue
				}
				for found, err := range refs(prefix) {
					if err != nil {
						return "", err
					}
					next = append(next, spelling{prefix, found.Name})
					break
				}
			}
		}
		live = next
	}
	for _, s := range live {
		if s.first == s.prefix {
			return s.first[len(BranchPrefix):], nil
		}
	}
	return "", nil
}
