// Package icu restates the regular expressions of MySQL, which are ICU's, for Go's package regexp. What that lacks,
// such as backreferences and lookarounds, is an error.
package icu

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/relaychain/relaychain/internal/base/memory"
)

// Pattern is a compiled expression.
type Pattern struct {
	*regexp.Regexp
	Source, Flags string
	// HasWordBoundary marks one that is right only for ASCII text.
	HasWordBoundary bool
	// LooksBehind marks one that depends on the text before a match.
	LooksBehind bool
}

// MaxSourceBytes bounds the work of compiling, which cannot be stopped.
const MaxSourceBytes = 256 << 10

// pieces are quotations, escapes, named classes, the start of a set, operators on sets, and single characters.
var pieces = regexp.MustCompile(`(?s)\\Q.*?(?:\\E|\z)|\\u[[:xdigit:]]{4}|\\.|\[:[a-z]+:\]|\[\^?\]?|&&|--|.`)

// Compile takes the letters of MySQL's match_type as flags.
func Compile(source, flags string) (*Pattern, error) {
	if source == "" {
		return nil, errors.New("a regular expression cannot be empty")
	}
	if len(source) > MaxSourceBytes {
		return nil, fmt.Errorf("a regular expression may have %d bytes", MaxSourceBytes)
	}
	release, err := memory.Reserve(compiledSize(source))
	if err != nil {
		return nil, err
	}
	defer release()
	modes, err := modesOf(flags)
	if err != nil {
		return nil, err
	}
	pattern, inSet := &Pattern{Source: source, Flags: flags}, false
	restated := pieces.ReplaceAllStringFunc(source, func(piece string) string {
		members, opposite := classes[piece], classes[strings.ToLower(piece)]
		switch {
		case members != "" && inSet:
			return members
		case members != "":
			return "[" + members + "]"
		case opposite != "" && !inSet:
			return "[^" + opposite + "]"
		case piece == `\D`:
			return `\P{Nd}`
		case inSet && (opposite != "" || piece == "&&" || piece == "--" || piece[0] == '['):
			err = fmt.Errorf("%s is not supported inside the brackets of a regular expression", piece)
		case strings.HasPrefix(piece, `\u`):
			return `\x{` + piece[2:] + "}"
		case piece[0] == '[':
			inSet = true
		case piece == "]":
			inSet = false
		case !inSet && (piece == `\b` || piece == `\B`):
			pattern.HasWordBoundary, pattern.LooksBehind = true, true
		case !inSet && (piece == "^" || piece == `\A`):
			pattern.LooksBehind = true
		}
		return piece
	})
	if err == nil {
		pattern.Regexp, err = regexp.Compile(modes + restated)
	}
	return pattern, err
}

// compiledSize is an estimate. A class has hundreds of ranges, and package regexp itself bounds what repeats make.
func compiledSize(source string) int64 {
	const bytesPerCharacter, bytesPerClass, mostByRepeats = 400, 32 << 10, 256 << 20
	size := int64(len(source)) * bytesPerCharacter
	if strings.Contains(source, "{") {
		size = max(size, min(size*100, mostByRepeats))
	}
	return size + int64(strings.Count(source, `\`)+strings.Count(source, "[:"))*bytesPerClass
}

func modesOf(flags string) (modes string, _ error) {
	for _, flag := range flags {
		mode, known := map[rune]string{'i': "(?i)", 'c': "(?-i)", 'm': "(?m)", 'n': "(?s)", 'u': ""}[flag]
		if !known {
			return "", fmt.Errorf("%q is not a match type of regular expressions", flag)
		}
		modes += mode
	}
	return modes, nil
}

// Template restates a replacement for Regexp.Expand. A group's number has as many digits as still name a group.
func Template(replacement string, groups int) (string, error) {
	var template strings.Builder
	isDigitAt := func(i int) bool { return i < len(replacement) && '0' <= replacement[i] && replacement[i] <= '9' }
	for i := 0; i < len(replacement); i++ {
		switch replacement[i] {
		case '\\':
			if i++; i < len(replacement) {
				template.WriteString(strings.ReplaceAll(replacement[i:i+1], "$", "$$"))
			}
		case '$':
			group, start := 0, i
			for ; isDigitAt(i+1) && group*10+int(replacement[i+1]-'0') <= groups; i++ {
				group = group*10 + int(replacement[i+1]-'0')
			}
			if i == start {
				return "",
					errors.New(`in a replacement, $ must come before the number of a group; write \$ for the sign`)
			}
			fmt.Fprintf(&template, "${%d}", group)
		default:
			template.WriteByte(replacement[i])
		}
	}
	return template.String(), nil
}
