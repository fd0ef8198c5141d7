// Package refname has Dolt's names for branches and tags, and its rules for them.
package refname

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// The two kinds of ref that are replicated.
const (
	BranchPrefix = reflog.BranchPrefix
	TagPrefix    = "refs/tags/"
)

// MaxLength bounds the name of a branch or a tag, without its prefix.
const MaxLength = reflog.MaxRefName - len(BranchPrefix)

// Branch returns the ref of a branch.
func Branch(name string) string { return BranchPrefix + name }

// Tag returns the ref of a tag.
func Tag(name string) string { return TagPrefix + name }

// IsTag reports whether ref is a tag.
func IsTag(ref string) bool { return strings.HasPrefix(ref, TagPrefix) }

// Short returns the name of a branch or a tag without its prefix, and false for any other ref.
func Short(ref string) (string, bool) {
	if name, ok := strings.CutPrefix(ref, BranchPrefix); ok {
		return name, true
	}
	return strings.CutPrefix(ref, TagPrefix)
}

// Check says why name, without a prefix, cannot be given to a branch or a tag.
func Check(name string) error {
	if problem := problemWith(name); problem != "" {
		return fmt.Errorf("%.80q is not a valid name for a branch or tag: %s", name, problem)
	}
	return nil
}

func problemWith(name string) string {
	if len(name) > MaxLength {
		return fmt.Sprintf("it has over %d bytes", MaxLength)
	}
	if _, err := chunk.ParseAddr(name); err == nil || name == "HEAD" || name == "head" || name == "-" {
		return "it would be taken for a commit"
	}
	for _, r := range name {
		if r <= ' ' || r > '~' || strings.ContainsRune(`:?[\^~*`, r) {
			return fmt.Sprintf("it contains %q", r)
		}
	}
	if strings.Contains(name, "..") || strings.Contains(name, "@{") || strings.HasSuffix(name, ".") {
		return `it contains ".." or "@{", or ends with "."`
	}
	for part := range strings.SplitSeq(name, "/") {
		if part == "" || part[0] == '.' || strings.HasSuffix(part, ".lock") {
			return `a part between slashes is empty, starts with "." or ends with ".lock"`
		}
	}
	return ""
}

// CheckDatabase says why name cannot be given to a database.
func CheckDatabase(name string) error {
	const maxCharacters = reflog.MaxDatabaseName / utf8.UTFMax
	forbidden := func(r rune) bool { return r == '/' || r == utf8.RuneError || unicode.IsControl(r) }
	if name == "" || utf8.RuneCountInString(name) > maxCharacters || strings.ContainsFunc(name, forbidden) ||
		strings.HasSuffix(name, " ") {
		return fmt.Errorf("%.80q is not a valid database name: it has 1 to %d characters, no slash and no "+
			"space at the end", name, maxCharacters)
	}
	if strings.EqualFold(name, "information_schema") {
		return fmt.Errorf("%q is not a valid database name: SQL has its own", name)
	}
	return nil
}
