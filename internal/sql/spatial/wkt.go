package spatial

import (
	"math"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
)

// maxNesting bounds the collections within collections in a text.
const maxNesting = 100

// textParser reads MySQL's dialect of well-known text. After a mistake it reads nothing more.
type textParser struct {
	rest   string
	failed bool
}

func parseText(text string) (value, bool) {
	p := textParser{rest: text}
	g := p.geometry(0)
	p.skipSpace()
	return g, !p.failed && p.rest == ""
}

func (p *textParser) require(holds bool) {
	if !holds {
		p.rest, p.failed = "", true
	}
}

func (p *textParser) skipSpace() {
	for p.rest != "" && (p.rest[0] == ' ' || '\t' <= p.rest[0] && p.rest[0] <= '\r') {
		p.rest = p.rest[1:]
	}
}

// accept takes a word or a sign if it comes next.
func (p *textParser) accept(token string) bool {
	p.skipSpace()
	found := len(p.rest) >= len(token) && strings.EqualFold(p.rest[:len(token)], token)
	if found {
		p.rest = p.rest[len(token):]
	}
	return found
}

func (p *textParser) number() float64 {
	p.skipSpace()
	end := 0
	for signFits := true; end < len(p.rest); end++ {
		c := p.rest[end]
		isSign, isExponent := signFits && (c == '-' || c == '+'), c == 'e' || c == 'E'
		if !isSign && !isExponent && c != '.' && (c < '0' || c > '9') {
			break
		}
		signFits = isExponent
	}
	x, err := strconv.ParseFloat(p.rest[:end], 64)
	p.rest = p.rest[end:]
	p.require(err == nil)
	return x
}

// listOf reads one or more parts in parentheses.
func listOf[Part any](p *textParser, part func() Part) []Part {
	p.require(p.accept("("))
	parts := append(make([]Part, 0, 5), part())
	for p.accept(",") {
		parts = append(parts, part())
	}
	p.require(p.accept(")"))
	return parts
}

func (p *textParser) vertex() types.Point    { return types.Point{X: p.number(), Y: p.number()} }
func (p *textParser) line() types.LineString { return types.LineString{Points: listOf(p, p.vertex)} }
func (p *textParser) polygon() types.Polygon { return types.Polygon{Lines: listOf(p, p.line)} }

func (p *textParser) point() types.Point {
	p.require(p.accept("("))
	vertex := p.vertex()
	p.require(p.accept(")"))
	return vertex
}

func (p *textParser) geometry(depth int) value {
	switch {
	case p.accept(pointKind):
		return p.point()
	case p.accept(lineKind):
		return p.line()
	case p.accept(polygonKind):
		return p.polygon()
	case p.accept(multiLineKind):
		return types.MultiLineString{Lines: listOf(p, p.line)}
	case p.accept(multiPolygonKind):
		return types.MultiPolygon{Polygons: listOf(p, p.polygon)}
	case p.accept(multiPointKind):
		// The points may have parentheses of their own, inside those of the list.
		ahead := *p
		ahead.accept("(")
		if ahead.accept("(") {
			return types.MultiPoint{Points: listOf(p, p.point)}
		}
		return types.MultiPoint{Points: listOf(p, p.vertex)}
	}
	p.require(p.accept("GEOMETRYCOLLECTION") && depth < maxNesting)
	if ahead := *p; ahead.accept("EMPTY") || ahead.accept("(") && ahead.accept(")") || p.failed {
		*p = ahead
		return types.GeomColl{}
	}
	return types.GeomColl{Geoms: listOf(p, func() value { return p.geometry(depth + 1) })}
}

func appendText(text []byte, g value, named bool) []byte {
	kind, parts := kindOf(g), partsOf(g)
	switch {
	case kind == collectionKind && len(parts) == 0:
		return append(text, "GEOMETRYCOLLECTION EMPTY"...)
	case kind == collectionKind:
		text = append(text, "GEOMETRYCOLLECTION"...)
	case named:
		text = append(text, kind...)
	}
	text = append(text, '(')
	if p, ok := g.(types.Point); ok {
		parts = []value{p}
	}
	for i, part := range parts {
		if i > 0 {
			text = append(text, ',')
		}
		if p, ok := part.(types.Point); ok && !isCollection(g) {
			text = appendNumber(append(appendNumber(text, p.X), ' '), p.Y)
		} else {
			text = appendText(text, part, kind == collectionKind)
		}
	}
	return append(text, ')')
}

// appendNumber writes the shortest digits that read back exactly, with an exponent where MySQL has one.
func appendNumber(text []byte, x float64) []byte {
	size := math.Abs(x)
	if x == 0 || size >= 1e-15 && (size < 1e15 || x != math.Trunc(x)) {
		return strconv.AppendFloat(text, x, 'f', -1, 64)
	}
	digits, exponent, _ := strings.Cut(strconv.FormatFloat(x, 'e', -1, 64), "e")
	power, _ := strconv.Atoi(exponent)
	return strconv.AppendInt(append(append(text, digits...), 'e'), int64(power), 10)
}
