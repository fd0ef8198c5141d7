package jsondoc

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Restate gives what Parse and Marshal would make of a text, or nil. Most texts only need to lose their spaces and to
// have their keys sorted, which is ten times quicker.
func Restate(text string) []byte {
	r := restater{rest: text, out: make([]byte, 0, len(text))}
	if !utf8.ValidString(text) || !r.value(0) || strings.Trim(r.rest, " \t\r\n") != "" {
		return nil
	}
	return r.out
}

// restater reads JSON without escapes. Its methods report false at anything that is wrong or unusual.
type restater struct {
	rest string
	out  []byte
}

// next skips spaces, and gives the byte that follows them, or 0.
func (r *restater) next() byte {
	for ; r.rest != ""; r.rest = r.rest[1:] {
		if c := r.rest[0]; c != ' ' && c != '\t' && c != '\r' && c != '\n' {
			return c
		}
	}
	return 0
}

func (r *restater) copy(n int) {
	r.out = append(r.out, r.rest[:n]...)
	r.rest = r.rest[n:]
}

func (r *restater) copySign(sign byte) bool {
	if r.next() != sign {
		return false
	}
	r.copy(1)
	return true
}

func (r *restater) value(depth int) bool {
	switch r.next() {
	case '"':
		return r.quoted()
	case '[':
		return depth < maxReprintDepth && r.list(']', func() bool { return r.value(depth + 1) })
	case '{':
		return depth < maxReprintDepth && r.object(depth)
	}
	for _, word := range [...]string{"true", "false", "null"} {
		if strings.HasPrefix(r.rest, word) {
			r.copy(len(word))
			return true
		}
	}
	return r.number()
}

func (r *restater) quoted() bool {
	const separators = "\u2028\u2029" // which Marshal escapes
	for i := 1; i < len(r.rest); i++ {
		switch c := r.rest[i]; {
		case c == '"':
			r.copy(i + 1)
			return true
		case c < ' ' || c == '\\':
			return false
		case c == separators[0] && strings.ContainsAny(r.rest[i:i+3], separators):
			return false
		}
	}
	return false
}

// number takes short integers, and fractions that Marshal writes without an exponent.
func (r *restater) number() bool {
	const mostDigits, leastFraction = 18, 1e-6
	digits := func(text string) int {
		n := 0
		for n < len(text) && '0' <= text[n] && text[n] <= '9' {
			n++
		}
		return n
	}
	unsigned := strings.TrimPrefix(r.rest, "-")
	whole := digits(unsigned)
	end := len(r.rest) - len(unsigned) + whole
	if whole == 0 || whole > mostDigits || whole > 1 && unsigned[0] == '0' {
		return false
	}
	if !strings.HasPrefix(r.rest[end:], ".") {
		isNegativeZero := r.rest[:end] == "-0"
		r.copy(end)
		return !isNegativeZero
	}
	places := digits(r.rest[end+1:])
	end += 1 + places
	f, err := strconv.ParseFloat(r.rest[:end], 64)
	if err != nil || places == 0 || f != 0 && -leastFraction < f && f < leastFraction {
		return false
	}
	start := len(r.out)
	r.out, r.rest = strconv.AppendFloat(r.out, f, 'f', -1, 64), r.rest[end:]
	if bytes.IndexByte(r.out[start:], '.') < 0 {
		r.out = append(r.out, ".0"...)
	}
	return true
}

func (r *restater) list(closing byte, item func() bool) bool {
	r.copy(1)
	if r.copySign(closing) {
		return true
	}
	for item() {
		if !r.copySign(',') {
			return r.copySign(closing)
		}
	}
	return false
}

func (r *restater) object(depth int) bool {
	type member struct{ start, keyEnd, end int }
	members, first := make([]member, 0, 16), len(r.out)+1
	if !r.list('}', func() bool {
		start := len(r.out)
		if r.next() != '"' || !r.quoted() {
			return false
		}
		keyEnd := len(r.out) - 1
		valid := r.copySign(':') && r.value(depth+1)
		members = append(members, member{start, keyEnd, len(r.out)})
		return valid
	}) {
		return false
	}
	order := func(a, b member) int { return bytes.Compare(r.out[a.start:a.keyEnd], r.out[b.start:b.keyEnd]) }
	wasSorted := slices.IsSortedFunc(members, order)
	if !wasSorted {
		slices.SortFunc(members, order)
	}
	for i := 1; i < len(members); i++ {
		if order(members[i-1], members[i]) == 0 {
			return false
		}
	}
	if !wasSorted {
		sorted := make([]byte, 0, 256)
		for _, m := range members {
			sorted = append(append(sorted, r.out[m.start:m.end]...), ',')
		}
		copy(r.out[first:], sorted[:len(sorted)-1])
	}
	return true
}
