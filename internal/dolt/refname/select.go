package refname

import (
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/ledger"
)

// maxPatterns keeps a selection cheap to test and to send.
const maxPatterns = 100

// Select reads patterns such as "atlas/main" and "atlas/release/*", each of which matches branches and tags.
// A * stands for any run of characters, and a database alone for all its refs.
func Select(patterns []string) (ledger.Selection, error) {
	if len(patterns) > maxPatterns {
		return ledger.Selection{}, fmt.Errorf("%d patterns are over the limit of %d; use * to join some", len(patterns), maxPatterns)
	}
	selection := ledger.Selection{Partial: true}
	for _, pattern := range patterns {
		database, name, hasName := strings.Cut(pattern, "/")
		if !hasName {
			name = "*"
		}
		// A stand-in for each * lets the rules for names judge the rest.
		plain := strings.NewReplacer("*", "x")
		if len(pattern) > ledger.MaxDatabaseName || CheckDatabase(plain.Replace(database)) != nil || Check(plain.Replace(name)) != nil {
			return selection, fmt.Errorf(`%.80q can match no branch or tag; write one such as "atlas/main" or "atlas/release/*"`, pattern)
		}
		if name == "*" {
			selection.Patterns = append(selection.Patterns, ledger.Pattern{Database: database, Name: name})
			continue
		}
		selection.Patterns = append(selection.Patterns,
			ledger.Pattern{Database: database, Name: Branch(name)}, ledger.Pattern{Database: database, Name: Tag(name)})
	}
	if slices.Contains(selection.Patterns, ledger.Pattern{Database: "*", Name: "*"}) {
		return ledger.Selection{}, nil
	}
	return selection, nil
}
