package jsondoc

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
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

// maxReprintDepth bounds the copying, since an object may be moved once for each object around it.
const maxReprintDepth = 16

// reprinter reads valid JSON without escapes. Its methods report false at anything that Marshal would not write.
type reprinter struct{ rest, out []byte }

func (r *reprinter) take(n int) (taken []byte) {
	taken, r.rest = r.rest[:n], r.rest[n:]
	return taken
}

func (r *reprinter) quoted() []byte { return r.take(bytes.IndexByte(r.rest[1:], '"') + len(`""`)) }

func (r *reprinter) value(depth int) bool {
	switch r.rest[0] {
	case '"':
		r.out = append(r.out, r.quoted()...)
		return true
	case '[':
		return depth < maxReprintDepth && r.array(depth)
	case '{':
		return depth < maxReprintDepth && r.object(depth)
	}
	end := bytes.IndexAny(r.rest, ",]}")
	if end < 0 {
		end = len(r.rest)
	}
	switch word := r.take(end); {
	case string(word) == "true", string(word) == "false", string(word) == "null", printsAsStored(word):
		r.out = append(r.out, word...)
		return true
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
	for r.rest[0] != ']' {
		if !r.value(depth+1) || !r.separator(']') {
			return false
		}
	}
	r.out = append(r.out, r.take(1)...)
	return true
}

func (r *reprinter) separator(closing byte) bool {
	if r.rest[0] == ',' {
		r.out = append(append(r.out, r.take(1)...), ' ')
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
	for r.rest[0] != '}' {
		if r.rest[0] != '"' {
			return false
		}
		key, start := r.quoted(), len(r.out)
		r.out = append(append(r.out, key...), ": "...)
		if r.take(1)[0] != ':' || !r.value(depth+1) {
			return false
		}
		members = append(members, member{key, start - first, len(r.out) - first})
		if !r.separator('}') {
			return false
		}
	}
	order := func(a, b member) int { return cmp.Or(len(a.key)-len(b.key), bytes.Compare(a.key, b.key)) }
	if !slices.IsSortedFunc(members, order) {
		slices.SortFunc(members, order)
		printed := bytes.Clone(r.out[first:])
		r.out = r.out[:first]
		for i, m := range members {
			if i > 0 {
				r.out = append(r.out, ", "...)
			}
			r.out = append(r.out, printed[m.start:m.end]...)
		}
	}
	r.out = append(r.out, r.take(1)...)
	return true
}
