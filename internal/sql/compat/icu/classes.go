package icu

import (
	"fmt"
	"strings"
	"unicode"
)

const (
	spaceMembers   = `\t-\r\x{85}\pZ`
	graphicMembers = `\pL\pM\pN\pP\pS\p{Cf}\p{Co}`
)

var (
	// Unicode counts most vowel signs among the letters, though their category is that of marks.
	letterMembers = `\pL\p{Nl}` + membersOf(unicode.Other_Alphabetic)
	wordMembers   = letterMembers + `\pM\p{Nd}\p{Pc}\x{200C}\x{200D}`
)

// classes has the members of those that go beyond ASCII in ICU.
var classes = map[string]string{
	`\w`: wordMembers, `\d`: `\p{Nd}`, `\s`: spaceMembers, `\h`: `\t\p{Zs}`, `\v`: `\n-\r\x{85}\x{2028}\x{2029}`,
	"[:word:]": wordMembers, "[:digit:]": `\p{Nd}`, "[:space:]": spaceMembers, "[:blank:]": `\t\p{Zs}`,
	"[:alpha:]": letterMembers, "[:alnum:]": letterMembers + `\p{Nd}`,
	"[:upper:]": `\p{Lu}` + membersOf(unicode.Other_Uppercase), "[:lower:]": `\p{Ll}` + membersOf(unicode.Other_Lowercase),
	"[:punct:]": `\pP`, "[:cntrl:]": `\p{Cc}`, "[:graph:]": graphicMembers, "[:print:]": graphicMembers + `\p{Zs}`,
	"[:xdigit:]": `\p{Nd}a-fA-F`,
}

// membersOf spells out a property that package regexp has no name for.
func membersOf(property *unicode.RangeTable) string {
	var members strings.Builder
	add := func(low, high, stride uint32) {
		if stride == 1 {
			fmt.Fprintf(&members, "%c-%c", rune(low), rune(high))
			return
		}
		for r := low; r <= high; r += stride {
			members.WriteRune(rune(r))
		}
	}
	for _, r := range property.R16 {
		add(uint32(r.Lo), uint32(r.Hi), uint32(r.Stride))
	}
	for _, r := range property.R32 {
		add(r.Lo, r.Hi, r.Stride)
	}
	return members.String()
}
