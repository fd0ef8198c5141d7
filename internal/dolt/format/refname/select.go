package refname

import (
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// maxPatterns keeps a selection cheap to test and to send.
const maxPatterns = 100

// Select reads patterns such as "atlas/main" and "atlas/release/*", each of which matches branches and tags.
// A * stands for any run of characters, and a database alone for all its refs.
func Select(patterns []string) (reflog.Selection, error) {
	if len(patterns) > maxPatterns {
		return reflog.Selection{},
			fmt.Errorf("%d patterns are over the limit of %d; use * to join some", len(patterns), maxPatterns)
	}
	selection := reflog.Selection{Partial: true}
	for _, pattern := range patterns {
		database, name, hasName := strings.Cut(pattern, "/")
		if !hasName {
			name = "*"
		}
		// A stand-in for each * lets the rules for names judge the rest.
		plain := strings.NewReplacer("*", "x")
		if len(pattern) > reflog.MaxDatabaseName || CheckDatabase(plain.Replace(database)) != nil ||
			Check(plain.Replace(name)) != nil {
			return selection, fmt.Errorf(`%.80q can match no branch or tag; `+
				`write one such as "atlas/main" or "atlas/release/*"`, pattern)
		}
		if name == "*" {
			selection.Patterns = append(selection.Patterns, reflog.Pattern{Database: database, Name: name})
			continue
		}
		selection.Patterns = append(selection.Patterns,
			reflog.Pattern{Database: database, Name: Branch(name)}, reflog.Pattern{Database: database, Name: Tag(name)})
	}
	if slices.Contains(selection.Patterns, reflog.Pattern{Database: "*", Name: "*"}) {
		return reflog.Selection{}, nil
	}
	return selection, nil
}
