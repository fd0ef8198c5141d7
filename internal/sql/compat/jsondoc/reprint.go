package jsondoc

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"unicode/utf8"
)

// AppendText prints the document as Append does. Most stored texts only need spaces, and their keys in another order,
// which is several times quicker than parsing them.
func (s *Stored) AppendText(dst []byte) ([]byte, error) {
	if bytes.IndexByte(s.text, '\\') < 0 && json.Valid(s.text) {
		r := reprinter{rest: s.text, out: slices.Grow(dst, len(s.text)+len(s.text)/4)}
		if r.value(0) {
			return r.out, nil
		}
	}
	value, err := s.value()
	return Append(dst, value), err
}

// maxCompactedBytes leaves a long document to Parse, which asks for the memory.
const maxCompactedBytes = 64 << 10

// Compact gives what Parse and Marshal would make of a client's text, if that only takes dropping spaces and sorting
// keys. Otherwise it returns nil.
func Compact(text string) *Stored {
	if len(text) > maxCompactedBytes || strings.Contains(text, `\`) || !utf8.ValidString(text) ||
		strings.Contains(text, "\u2028") || strings.Contains(text, "\u2029") { // which Marshal escapes
		return nil
	}
	r := reprinter{rest: []byte(text), out: make([]byte, 0, len(text)), toStore: true}
	if !json.Valid(r.rest) || !r.value(0) {
		return nil
	}
	return NewStored(r.out)
}

// maxReprintDepth bounds the copying, since an object may be moved once for each object around it.
const maxReprintDepth = 16

// reprinter reads valid JSON without escapes. Its methods report false at anything that needs parsing.
type reprinter struct {
	rest, out []byte
	// toStore is set to read as Parse does and write as Marshal does. Otherwise it reads a stored text, and prints.
	toStore bool
}

// next passes over spaces, and gives the byte after them.
func (r *reprinter) next() byte {
	for r.rest[0] <= ' ' {
		r.rest = r.rest[1:]
	}
	return r.rest[0]
}

// punctuate writes a comma or a colon.
func (r *reprinter) punctuate(sign byte) {
	if r.out = append(r.out, sign); !r.toStore {
		r.out = append(r.out, ' ')
	}
}

func (r *reprinter) take(n int) (taken []byte) {
	taken, r.rest = r.rest[:n], r.rest[n:]
	return taken
}

func (r *reprinter) quoted() []byte { return r.take(bytes.IndexByte(r.rest[1:], '"') + len(`""`)) }

func (r *reprinter) value(depth int) bool {
	switch r.next() {
	case '"':
		r.out = append(r.out, r.quoted()...)
		return true
	case '[':
		return depth < maxReprintDepth && r.array(depth)
	case '{':
		return depth < maxReprintDepth && r.object(depth)
	}
	end := bytes.IndexAny(r.rest, ",]} \t\r\n")
	if end < 0 {
		end = len(r.rest)
	}
	switch word := r.take(end); {
	case string(word) == "true", string(word) == "false", string(word) == "null",
		printsAsStored(word) && (!r.toStore || bytes.IndexByte(word, '.') < 0):
		r.out = append(r.out, word...)
		return true
	case r.toStore:
		number, err := parseNumber(string(word))
		if err == nil {
			word, err = Marshal(number)
		}
		r.out = append(r.out, word...)
		return err == nil
	default:
		number, err := storedNumber(string(word))
		r.out = Append(r.out, number)
		return err == nil
	}
}

// printsAsStored picks the short integers, and the fractions that are neither tiny nor end in a zero.
func printsAsStored(number []byte) bool {
	const mostDigits = 18
	digits := bytes.TrimPrefix(number, []byte("-"))
	for _, c := range digits {
		if c != '.' && (c < '0' || c > '9') {
			return false
		}
	}
	if bytes.IndexByte(digits, '.') < 0 {
		return len(digits) <= mostDigits && string(number) != "-0"
	}
	return len(digits) <= 2*mostDigits && digits[len(digits)-1] != '0' &&
		!bytes.HasPrefix(digits, []byte("0.0000000000"))
}

func (r *reprinter) array(depth int) bool {
	r.out = append(r.out, r.take(1)...)
	for r.next() != ']' {
		if !r.value(depth+1) || !r.separator(']') {
			return false
		}
	}
	r.out = append(r.out, r.take(1)...)
	return true
}

func (r *reprinter) separator(closing byte) bool {
	if r.next() == ',' {
		r.punctuate(r.take(1)[0])
		return true
	}
	return r.rest[0] == closing
}

func (r *reprinter) object(depth int) bool {
	type member struct {
		key        []byte
		start, end int
	}
	r.out = append(r.out, r.take(1)...)
	members, first := make([]member, 0, 16), len(r.out)
	for r.next() != '}' {
		key, start := r.quoted(), len(r.out)
		r.out = append(r.out, key...)
		r.punctuate(r.next())
		if r.take(1); !r.value(depth + 1) {
			return false
		}
		members = append(members, member{key[1 : len(key)-1], start - first, len(r.out) - first})
		if !r.separator('}') {
			return false
		}
	}
	order := func(a, b member) int {
		if !r.toStore && len(a.key) != len(b.key) {
			return len(a.key) - len(b.key)
		}
		return bytes.Compare(a.key, b.key)
	}
	if !slices.IsSortedFunc(members, order) {
		slices.SortFunc(members, order)
		printed := bytes.Clone(r.out[first:])
		r.out = r.out[:first]
		for i, m := range members {
			if i > 0 {
				r.punctuate(',')
			}
			r.out = append(r.out, printed[m.start:m.end]...)
		}
	}
	for i := 1; i < len(members); i++ {
		if bytes.Equal(members[i-1].key, members[i].key) {
			return false
		}
	}
	r.out = append(r.out, r.take(1)...)
	return true
}
