package mapdata

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
)

// The streets are short lines, one from each block of a square town, which no change touches. Their keys say nothing of
// their places. LoadStreets follows LOAD DATA and its source.
const (
	CreateStreets = "CREATE TABLE streets (id BIGINT PRIMARY KEY, name VARCHAR(80) NOT NULL, " +
		"line LINESTRING NOT NULL SRID 3857, SPATIAL KEY by_place (line))"
	LoadStreets = "streets (id, name, @line) SET line = ST_GeomFromWKB(UNHEX(@line), 3857)"
)

const (
	// Distances are in metres. A street stays within one block of its own.
	block, townWest, townSouth = 200, 890_000, 5_950_000
	streetVertices             = 5
	// windowSide takes in about ten streets.
	windowSide      = 560
	placesPerStreet = 32
	// streetTable only gives the streets their own dice.
	streetTable Table = 255
)

func (a Atlas) townSide() int64 { return int64(math.Sqrt(float64(a.Rows(Places)/placesPerStreet))) + 1 }

// Blocks is the number of streets.
func (a Atlas) Blocks() int64 { return a.townSide() * a.townSide() }

type street struct {
	key    int64
	xs, ys [streetVertices]int64
}

func (a Atlas) streetOf(number int64) street {
	s, d, side := street{key: Scatter(number, a.Blocks())}, a.dice(streetTable, number, 0), a.townSide()
	x, y := townWest+number%side*block+d.below(block), townSouth+number/side*block+d.below(block)
	const step = block / (streetVertices - 1)
	for i := range streetVertices {
		s.xs[i], s.ys[i] = x, y
		x, y = x+d.below(2*step+1)-step, y+d.below(2*step+1)-step
	}
	return s
}

func (s *street) appendBinary(data []byte) []byte {
	const littleEndian, lineString = 1, 2
	data = binary.LittleEndian.AppendUint32(append(data, littleEndian), lineString)
	data = binary.LittleEndian.AppendUint32(data, streetVertices)
	for i := range streetVertices {
		data = binary.LittleEndian.AppendUint64(data, math.Float64bits(float64(s.xs[i])))
		data = binary.LittleEndian.AppendUint64(data, math.Float64bits(float64(s.ys[i])))
	}
	return data
}

func (a Atlas) appendKeyAndName(line []byte, s *street) []byte {
	return append(a.AppendName(appendNumber(line, s.key), Roads, s.key, 0), '\t')
}

// Streets returns them all, for LoadStreets.
func (a Atlas) Streets() io.Reader {
	return &tableReader{end: a.Blocks(), appendRow: func(line []byte, number int64) []byte {
		s := a.streetOf(number)
		return fmt.Appendf(a.appendKeyAndName(line, &s), "%X\n", s.appendBinary(nil))
	}}
}

// windowAt gives the corner of the window that a block has.
func (a Atlas) windowAt(number int64) (west, south int64) {
	side := a.townSide()
	return townWest + number%side*block - block, townSouth + number/side*block - block
}

// AppendWindow appends a condition that holds for the streets around a block.
func (a Atlas) AppendWindow(text []byte, number int64) []byte {
	west, south := a.windowAt(number)
	return fmt.Appendf(text, "MBRIntersects(line, ST_GeomFromText('POLYGON((%d %d,%d %[2]d,%[3]d %d,%[1]d %[4]d,%[1]d %[2]d))', 3857))",
		west, south, west+windowSide, south+windowSide)
}

// AppendStreetsIn appends the key, the name and the WKB of each street of that window, in the order of their keys.
func (a Atlas) AppendStreetsIn(lines []byte, number int64) []byte {
	const reach = 2 // in blocks, from the middle one
	west, south := a.windowAt(number)
	side, found := a.townSide(), make([]street, 0, (2*reach+1)*(2*reach+1))
	for row := max(0, number/side-reach); row <= min(side-1, number/side+reach); row++ {
		for column := max(0, number%side-reach); column <= min(side-1, number%side+reach); column++ {
			s := a.streetOf(row*side + column)
			if slices.Max(s.xs[:]) >= west && slices.Min(s.xs[:]) <= west+windowSide &&
				slices.Max(s.ys[:]) >= south && slices.Min(s.ys[:]) <= south+windowSide {
				found = append(found, s)
			}
		}
	}
	slices.SortFunc(found, func(a, b street) int { return cmp.Compare(a.key, b.key) })
	for i := range found {
		lines = append(found[i].appendBinary(a.appendKeyAndName(lines, &found[i])), '\n')
	}
	return lines
}
