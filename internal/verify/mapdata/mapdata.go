// Package mapdata generates map-like tables. Every row follows from a seed, its key and its revision,
// so any answer about them can be checked without a second copy of the data.
package mapdata

import (
	"fmt"
	"io"
	"math/rand/v2"
)

// Table is one of the generated tables. Its keys run from 0 without gaps.
type Table uint8

// The tables.
const (
	Places Table = iota
	Roads
)

// Tables lists every table.
func Tables() []Table { return []Table{Places, Roads} }

func (t Table) String() string { return [...]string{"places", "roads"}[t] }

// Create returns the statement that creates an empty table of t's shape under the given name.
func (t Table) Create(name string) string {
	columns := [...]string{
		`kind VARCHAR(16) NOT NULL, tile INT NOT NULL, lat_e7 INT NOT NULL, lon_e7 INT NOT NULL, ` +
			`tags VARCHAR(400) NOT NULL`,
		`class VARCHAR(16) NOT NULL, from_place BIGINT NOT NULL, to_place BIGINT NOT NULL, ` +
			`length_m INT NOT NULL, shape VARCHAR(1000) NOT NULL`,
	}[t]
	return fmt.Sprintf("CREATE TABLE %s (id BIGINT PRIMARY KEY, revision BIGINT NOT NULL, "+
		"name VARCHAR(80) NOT NULL, %s)", name, columns)
}

// CreateIndex is the statement that indexes the places by tile.
const CreateIndex = "CREATE INDEX by_tile ON places (tile)"

// RowBytes is the mean length of one of t's rows as text.
func (t Table) RowBytes() int64 { return [...]int64{160, 450}[t] }

// Revision numbers the versions of a row, which differ in their name. The first is 0.
type Revision uint64

// placesPerTile is how many places a lookup by tile finds, give or take one.
const placesPerTile = 8

// Atlas is one set of tables.
type Atlas struct {
	Seed uint64
	// Bytes is about the size of all rows as text. Each table has half.
	Bytes int64
}

// Rows is the number of rows in t.
func (a Atlas) Rows(t Table) int64 { return max(a.Bytes/2/t.RowBytes(), placesPerTile) }

// Tile returns the tile that a place lies in. The places of a tile are far apart in key order.
func (a Atlas) Tile(place int64) int64 { return Scatter(place%a.tiles(), a.tiles()) }

// Neighbours describes the places that share a tile with place.
// They are first, first+step and so on, to the end of the table.
func (a Atlas) Neighbours(place int64) (first, step int64) { return place % a.tiles(), a.tiles() }

func (a Atlas) tiles() int64 { return a.Rows(Places) / placesPerTile }

// Scatter is a permutation of [0, n) that takes adjacent numbers far apart, for n below 2^31.
func Scatter(i, n int64) int64 {
	const prime = 2654435761 // above any n, so it shares no factor with it
	return i * prime % n
}

// dice is the random stream of one row.
type dice struct{ rand.PCG }

func (a Atlas) dice(t Table, key int64, stream uint64) dice {
	var d dice
	d.Seed(a.Seed^uint64(t)<<56^stream*0x9e3779b97f4a7c15, uint64(key)*0xbf58476d1ce4e5b9)
	return d
}

func (d *dice) below(n int64) int64 { return int64(d.Uint64() >> 1 % uint64(n)) }

// Reader returns all of t, at revision 0, in the text that LOAD DATA reads by default.
func (a Atlas) Reader(t Table) io.Reader { return a.Span(t, 0, a.Rows(t)) }

// Span is Reader for count rows from the key first on. They may lie past the end of the table.
func (a Atlas) Span(t Table, first, count int64) io.Reader {
	return &tableReader{next: first, end: first + count, appendRow: func(line []byte, key int64) []byte {
		return a.AppendRow(line, t, key, 0)
	}}
}

type tableReader struct {
	appendRow   func(line []byte, number int64) []byte
	next, end   int64
	row, unread []byte
}

func (r *tableReader) Read(p []byte) (int, error) {
	n := 0
	for n < len(p) {
		if len(r.unread) == 0 {
			if r.next == r.end {
				return n, io.EOF
			}
			r.row = r.appendRow(r.row[:0], r.next)
			r.unread = r.row
			r.next++
		}
		copied := copy(p[n:], r.unread)
		r.unread = r.unread[copied:]
		n += copied
	}
	return n, nil
}
