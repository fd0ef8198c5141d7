package enginetest

import (
	"regexp"
	"strings"
)

// unsupported matches the statements that make something which RelayChain refuses.
var unsupported = regexp.MustCompile(`(?is)^\s*(create|alter)\s.*\b(foreign\s+key|references|trigger|procedure|event|fulltext|vector\s+(index|key)|temporary)\b|^\s*(create|drop)\s+(user|role)|^\s*grant\s`)

func isUnsupported(statement string) bool { return unsupported.MatchString(statement) }

var inlineForeignKey = regexp.MustCompile("(?is),\\s*(constraint\\s+\\S+\\s+)?foreign key\\s*\\([^)]*\\)\\s*references\\s+\\S+\\s*\\([^)]*\\)")

// withoutForeignKeys lets the shared fixtures load, whose tests do not depend on their keys.
func withoutForeignKeys(statement string) string {
	return inlineForeignKey.ReplaceAllString(statement, "")
}

var skipped = map[string][]string{}

// skipper also skips what follows a refused definition, since the rest of its script builds on that.
type skipper struct{ refused bool }

func (s *skipper) SkipQueryTest(query string) bool {
	s.refused = s.refused || isUnsupported(query)
	for _, parts := range skipped {
		for _, part := range parts {
			if strings.Contains(query, part) {
				return true
			}
		}
	}
	return s.refused
}
