package jsondoc

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"unicode/utf8"
)

// Part gives the text of the value that a path names in a stored document, or nil if it names none. That takes one pass
// over the bytes and no memory. It is not known for a path that may match several values, and for some texts that are
// no JSON: Part relies on the check that a document had when it was stored.
func (p Path) Part(document []byte) (part []byte, known bool) {
	part = document[skipSpaces(document, 0):]
	if len(p) == 0 {
		part = bytes.TrimRight(part, " \t\r\n")
	}
	for i := range p {
		if len(part) == 0 {
			return nil, false
		}
		switch l := &p[i]; {
		case l.kind == memberLeg && !l.hasStandIn:
			part, known = memberPart(part, l.key)
		case l.kind == cellLeg:
			part, known = cellPart(part, l.from)
		default:
			return nil, false
		}
		if part == nil {
			return nil, known
		}
	}
	return part, len(part) > 0
}

// memberPart gives the last of equal keys, as the parser does.
func memberPart(text []byte, name string) (part []byte, known bool) {
	if text[0] != '{' {
		return nil, true
	}
	// Without escapes a key is spelt in one way only, and a search for that is quicker than a walk.
	hasEscapes := bytes.IndexByte(text, '\\') >= 0
	mayFollow := func(at int) bool { return hasEscapes || mayHaveKey(text[at:], name) }
	at := skipSpaces(text, 1)
	for more := byteAt(text, at) != '}' && mayFollow(at); more; {
		if byteAt(text, at) != '"' {
			return nil, false
		}
		end, escaped := skipString(text, at)
		colon := skipSpaces(text, end)
		if byteAt(text, colon) != ':' {
			return nil, false
		}
		first := skipSpaces(text, colon+1)
		last := skipValue(text, first)
		if !escaped && string(text[at+1:end-1]) == name || escaped && spells(text[at:end], name) {
			if part = text[first:last]; !mayFollow(last) {
				break
			}
		}
		if at, more, known = nextItem(text, last, '}'); !known {
			return nil, false
		}
	}
	return part, true
}

// mayHaveKey looks for the first byte of a name with a quote where that would end, at eight places at once.
func mayHaveKey(text []byte, name string) bool {
	last := len(text) - len(name) - 8
	if name == "" || last < 0 {
		return len(text) > len(name)
	}
	first := uint64(name[0]) * ones
	for at := 0; ; at = min(at+8, last) {
		if zeroBytes((wordAt(text, at)^first)|(wordAt(text, at+len(name))^'"'*ones)) != 0 {
			return true
		} else if at == last {
			return false
		}
	}
}

// ones spreads a byte over a word.
const ones = 0x0101010101010101

func wordAt(text []byte, at int) uint64 { return binary.LittleEndian.Uint64(text[at:]) }

// zeroBytes has its lowest bit within the first byte of a word that is zero, and none if no byte is.
func zeroBytes(word uint64) uint64 { return (word - ones) &^ word & (0x80 * ones) }

func spells(quoted []byte, name string) bool {
	key, err := valueOf(quoted)
	return err == nil && key == name
}

// cellPart takes any other value for an array of itself.
func cellPart(text []byte, wanted cell) (part []byte, known bool) {
	if text[0] != '[' {
		if wanted == 0 || wanted == -1 {
			part = text[:skipValue(text, 0)]
		}
		return part, true
	}
	position := int(wanted)
	if wanted < 0 {
		_, count, _ := nthCell(text, -1)
		position += count
	}
	part, _, known = nthCell(text, position)
	return part, known
}

// nthCell counts the cells of an array up to the one at a position, or to the end if there is none.
func nthCell(text []byte, position int) (part []byte, count int, known bool) {
	at := skipSpaces(text, 1)
	for more := byteAt(text, at) != ']'; more; count++ {
		first, last := at, skipValue(text, at)
		if at, more, known = nextItem(text, last, ']'); !known {
			return nil, 0, false
		} else if count == position {
			return text[first:last], count, true
		}
	}
	return nil, count, true
}

// nextItem goes from the end of a member or a cell to the start of the next.
func nextItem(text []byte, end int, closing byte) (at int, more, known bool) {
	at = skipSpaces(text, end)
	if byteAt(text, at) != ',' {
		return at, false, byteAt(text, at) == closing
	}
	return skipSpaces(text, at+1), true, true
}

// byteAt is zero at the end.
func byteAt(text []byte, at int) byte {
	if uint(at) < uint(len(text)) {
		return text[at]
	}
	return 0
}

// Each of these returns the position after what it skips, or the end of the text if that does not close.

func skipSpaces(text []byte, at int) int {
	for uint(at) < uint(len(text)) && text[at] <= ' ' {
		at++
	}
	return at
}

func skipValue(text []byte, at int) int {
	for depth := 0; at < len(text); {
		switch c := text[at]; {
		case c == '"':
			if at, _ = skipString(text, at); depth == 0 {
				return at
			}
		case c == '{' || c == '[':
			depth, at = depth+1, at+1
		case depth == 0 && (c == ',' || c == '}' || c == ']' || c <= ' '):
			return at
		case c == '}' || c == ']':
			if depth, at = depth-1, at+1; depth == 0 {
				return at
			}
		default:
			at++
		}
	}
	return at
}

// skipString looks at eight bytes at once.
func skipString(text []byte, at int) (end int, escaped bool) {
	for at++; at < len(text); {
		if at+8 <= len(text) {
			word := wordAt(text, at)
			found := zeroBytes(word^'"'*ones) | zeroBytes(word^'\\'*ones)
			if at += bits.TrailingZeros64(found) / 8; found == 0 {
				continue
			}
		}
		switch text[at] {
		case '"':
			return at + 1, escaped
		case '\\':
			at, escaped = at+2, true
		default:
			at++
		}
	}
	return len(text), escaped
}

// plainString gives the content of a part that is a string and needs no decoding.
func plainString(part []byte) (content []byte, ok bool) {
	if len(part) < len(`""`) || part[0] != '"' || part[len(part)-1] != '"' {
		return nil, false
	}
	content = part[1 : len(part)-1]
	for i, c := range content { // most are too short to be worth two calls
		if c == '\\' || c >= utf8.RuneSelf {
			return content, bytes.IndexByte(content[i:], '\\') < 0 && utf8.Valid(content[i:])
		}
	}
	return content, true
}

// valueOf parses a part. The value does not share its memory.
func valueOf(part []byte) (Value, error) {
	if content, ok := plainString(part); ok {
		return string(content), nil
	}
	if len(part) > 0 && '0' <= part[0] && part[0] <= '9' && printsAsStored(part) {
		return storedNumber(string(part))
	}
	return decode(part, storedNumber)
}

// TextOf gives what JSON_UNQUOTE makes of a part. It may share the part's memory.
func TextOf(part []byte) ([]byte, error) {
	if content, ok := plainString(part); ok {
		return content, nil
	}
	value, err := valueOf(part)
	return []byte(Unquoted(value)), err
}
