package functions

import (
	"context"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"

	"github.com/relaychain/relaychain/internal/base/turns"
)

// wildcards matches without taking memory, in at most as many steps as the lengths of pattern and text multiplied.
// The engine's matcher takes 50 bytes for each character, and its steps multiply with each %.
type wildcards struct {
	text    string
	escape  rune
	charset encodings.Encoder
	weigh   sql.CollationSorter
	// isUTF8 spares ASCII characters the call to charset.
	isUTF8 bool
}

// isValid is false if the pattern has bytes that are no character.
func (p *wildcards) isValid() bool {
	for at := 0; at < len(p.text); {
		_, size, ok := p.characterAt(p.text, at)
		if at += size; !ok {
			return false
		}
	}
	return true
}

func (p *wildcards) characterAt(text string, at int) (_ rune, size int, ok bool) {
	if at == len(text) {
		return 0, 0, false
	}
	if p.isUTF8 && text[at] < utf8.RuneSelf {
		return rune(text[at]), 1, true
	}
	character, size := p.charset.NextRune(text[at:])
	return character, size, character != utf8.RuneError || size > 1
}

func (p *wildcards) matches(ctx context.Context, text string) (bool, error) {
	const stepsPerCheck = 1 << 12
	// If the rest fails to match, only the last % needs to take another character. It has taken the text up to taken.
	inPattern, inText, afterPercent, taken := 0, 0, -1, 0
	for step := 1; ; step++ {
		if step%stepsPerCheck == 0 && turns.Step(ctx) != nil {
			return false, ctx.Err()
		}
		wanted, wantedSize, wants := p.characterAt(p.text, inPattern)
		if wants && wanted == '%' {
			inPattern += wantedSize
			if afterPercent, taken = inPattern, inText; inPattern == len(p.text) {
				return true, nil
			}
			continue
		}
		found, size, ok := p.characterAt(text, inText)
		if !ok {
			return !wants && inText == len(text), nil
		}
		isAny := wanted == '_'
		if !isAny && wanted == p.escape {
			// An escape at the end stands for itself.
			if escaped, size, ok := p.characterAt(p.text, inPattern+wantedSize); ok {
				wanted, wantedSize = escaped, wantedSize+size
			}
		}
		switch {
		case wants && (isAny || wanted == found || p.weigh(wanted) == p.weigh(found)):
			inPattern, inText = inPattern+wantedSize, inText+size
		case afterPercent < 0:
			return false, nil
		default:
			_, size, _ = p.characterAt(text, taken)
			taken += size
			inPattern, inText = afterPercent, taken
		}
	}
}
