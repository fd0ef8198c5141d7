package jsondoc

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unicode/utf8"
)

// Path picks values in a document.
type Path []leg

type legKind int

const (
	memberLeg legKind = iota
	cellLeg
	// Each of the rest may match several values.
	anyMemberLeg
	anyCellLeg
	rangeLeg
	descentLeg
)

type leg struct {
	kind     legKind
	key      string
	from, to cell
	// hasStandIn marks a key with U+FFFD, which the parser puts for any byte that is not UTF-8.
	hasStandIn bool
}

// cell is a position in an array. A negative one counts from the end, where -1 is the last.
type cell int

func (c cell) in(array Array) int {
	if c < 0 {
		return len(array) + int(c)
	}
	return int(c)
}

const (
	identifierSyntax = `[\pL$_][\pL\pN\pM$_]*`
	cellSyntax       = `(\d+|last(?:\s*-\s*\d+)?)`
	// maxLegs bounds the work of a path with several **.
	maxLegs = 100
)

var (
	identifier = regexp.MustCompile(`^` + identifierSyntax + `$`)
	legSyntax  = regexp.MustCompile(`^(?:\*\*|\.\s*(\*|` + identifierSyntax + `|"(?:[^"\\]|\\.)*")|\[\s*(?:\*|` +
		cellSyntax + `(?:\s+to\s+` + cellSyntax + `)?)\s*\])\s*`)
)

// ParsePath reads a path such as $.stops[0 to 2]."name".
func ParsePath(text string) (path Path, err error) {
	const maxPathBytes = 1 << 20 // well above MySQL's longest key
	if len(text) > maxPathBytes {
		return nil, fmt.Errorf("the path has more than %d bytes", maxPathBytes)
	}
	rest, ok := strings.CutPrefix(strings.TrimSpace(text), "$")
	for rest = strings.TrimSpace(rest); ok && rest != ""; {
		match := legSyntax.FindStringSubmatch(rest)
		if ok = match != nil && len(path) < maxLegs; ok {
			var next leg
			next, ok = parseLeg(match[0], match[1], match[2], match[3])
			path, rest = append(path, next), rest[len(match[0]):]
			ok = ok && (next.kind != descentLeg || rest != "" && rest[0] != '*')
		}
	}
	if !ok {
		return nil, fmt.Errorf("the path %.100q is malformed, or has more than %d steps", text, maxLegs)
	}
	return path, nil
}

// LastPath is ParsePath for a place in a statement, which mostly has the same path for each row. It is safe for
// concurrent use.
type LastPath struct{ last atomic.Pointer[parsedPath] }

type parsedPath struct {
	text string
	path Path
}

// Parse returns a path that must not be changed.
func (l *LastPath) Parse(text string) (Path, error) {
	if last := l.last.Load(); last != nil && last.text == text {
		return last.path, nil
	}
	text = strings.Clone(text) // which may be part of a row or of a client's packet
	path, err := ParsePath(text)
	if err == nil {
		l.last.Store(&parsedPath{text, path})
	}
	return path, err
}

func parseLeg(whole, member, from, to string) (leg, bool) {
	switch {
	case whole[0] == '*':
		return leg{kind: descentLeg}, true
	case member == "*":
		return leg{kind: anyMemberLeg}, true
	case strings.HasPrefix(member, `"`):
		value, err := Parse(member)
		key, _ := value.(string)
		return leg{key: key, hasStandIn: strings.ContainsRune(key, utf8.RuneError)}, err == nil
	case member != "":
		return leg{key: member}, true
	case from == "":
		return leg{kind: anyCellLeg, to: -1}, true
	}
	first, ok := parseCell(from)
	if to == "" {
		return leg{kind: cellLeg, from: first, to: first}, ok
	}
	last, valid := parseCell(to)
	return leg{kind: rangeLeg, from: first, to: last}, ok && valid && (first <= last || first < 0 != (last < 0))
}

func parseCell(text string) (cell, bool) {
	n, err := strconv.ParseUint("0"+strings.TrimLeft(text, "last- \t\r\n"), 10, 32)
	if strings.HasPrefix(text, "last") {
		return -1 - cell(n), err == nil
	}
	return cell(n), err == nil
}

// MatchesSeveral reports whether the path has a wildcard or a range.
func (p Path) MatchesSeveral() bool {
	return slices.ContainsFunc(p, func(l leg) bool { return l.kind >= anyMemberLeg })
}

// EndsInCell reports whether the last step is one position of an array.
func (p Path) EndsInCell() bool { return len(p) > 0 && p[len(p)-1].kind == cellLeg }

// Match is a value in a document, and the plain path to it.
type Match struct {
	Value Value
	Place string
}

// Children are in the order in which they are printed.
func (m Match) Children() (children []Match) {
	switch v := m.Value.(type) {
	case Array:
		for i := range v {
			children = append(children, Match{v[i], m.Place + "[" + strconv.Itoa(i) + "]"})
		}
	case Object:
		for _, key := range Keys(v) {
			children = append(children, m.member(v, key))
		}
	}
	return children
}

func (m Match) member(object Object, key string) Match {
	if identifier.MatchString(key) {
		return Match{object[key], m.Place + "." + key}
	}
	return Match{object[key], m.Place + "." + string(AppendString(nil, key))}
}

// Walk visits a value and all that it holds, each before its children.
func (m Match) Walk(visit func(Match)) {
	visit(m)
	for _, child := range m.Children() {
		child.Walk(visit)
	}
}

// Lookup follows a path that cannot match several values.
func (p Path) Lookup(value Value) (_ Value, found bool) {
	for _, l := range p {
		if l.kind == memberLeg {
			object, _ := value.(Object)
			if value, found = object[l.key]; !found {
				return nil, false
			}
			continue
		}
		array := AsArray(value)
		i := l.from.in(array)
		if i < 0 || i >= len(array) {
			return nil, false
		}
		value = array[i]
	}
	return value, true
}

// Find gives each value that the path matches, once.
func (p Path) Find(document Value) []Match {
	matches := []Match{{document, "$"}}
	for _, l := range p {
		var next []Match
		seen := map[string]bool{}
		for _, m := range matches {
			l.follow(m, func(found Match) {
				if !seen[found.Place] {
					seen[found.Place], next = true, append(next, found)
				}
			})
		}
		matches = next
	}
	return matches
}

func (l leg) follow(m Match, visit func(Match)) {
	object, isObject := m.Value.(Object)
	_, isArray := m.Value.(Array)
	switch l.kind {
	case descentLeg:
		m.Walk(visit)
	case memberLeg:
		if _, found := object[l.key]; found {
			visit(m.member(object, l.key))
		}
	case anyMemberLeg, anyCellLeg:
		if l.kind == anyMemberLeg && isObject || l.kind == anyCellLeg && isArray {
			for _, child := range m.Children() {
				visit(child)
			}
		}
	default:
		cells, array := []Match{m}, AsArray(m.Value)
		if isArray {
			cells = m.Children()
		}
		for i := max(l.from.in(array), 0); i <= min(l.to.in(array), len(array)-1); i++ {
			visit(cells[i])
		}
	}
}

// Values is Find without the places.
func (p Path) Values(document Value) (values Array) {
	if p.MatchesSeveral() {
		for _, match := range p.Find(document) {
			values = append(values, match.Value)
		}
	} else if value, found := p.Lookup(document); found {
		values = Array{value}
	}
	return values
}

// Search gives the places of the wanted texts that lie under any of the paths.
func Search(document Value, paths []Path, wanted func(string) bool) (places Array) {
	seen := map[string]bool{}
	for _, path := range paths {
		for _, start := range path.Find(document) {
			start.Walk(func(m Match) {
				if text, ok := m.Value.(string); ok && !seen[m.Place] && wanted(text) {
					seen[m.Place], places = true, append(places, m.Place)
				}
			})
		}
	}
	return places
}
