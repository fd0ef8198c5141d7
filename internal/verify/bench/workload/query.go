package workload

import (
	"math/rand/v2"
	"strconv"

	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// Shape is how a query finds its rows.
type Shape string

// The shapes.
const (
	Point Shape = "point"  // one row by its key
	Range Shape = "range"  // rows with adjacent keys
	Index Shape = "index"  // the places in one tile
	Area  Shape = "window" // the streets in a window of the map. The key is that of a block
)

// Query is one read. It finds Row, and unless it is a Point, some others.
type Query struct {
	Shape  Shape
	Branch Branch
	Row
	// Length is the number of keys in a Range.
	Length int64
}

// AppendSQL appends the statement for q. It names the branch as `db/branch`.table, or else with AS OF.
func (c Catalog) AppendSQL(text []byte, q Query, asOf bool) []byte {
	columns, table := "*", q.Table.String()
	if q.Shape == Area {
		columns, table = "id, name, ST_AsBinary(line)", "streets"
	}
	text = append(append(append(text, "SELECT "...), columns...), " FROM "...)
	if asOf {
		text = append(append(text, table...), " AS OF '"...)
		text = append(q.Branch.append(text), '\'')
	} else {
		text = q.Branch.append(append(text, "`"+Database+"/"...))
		text = append(append(text, "`."...), table...)
	}
	switch q.Shape {
	case Range:
		text = strconv.AppendInt(append(text, " WHERE id BETWEEN "...), q.Key, 10)
		text = strconv.AppendInt(append(text, " AND "...), q.Key+q.Length-1, 10)
	case Index:
		text = strconv.AppendInt(append(text, " WHERE tile = "...), c.Tile(q.Key), 10)
	case Area:
		text = c.AppendWindow(append(text, " WHERE "...), q.Key)
	case Point:
		return strconv.AppendInt(append(text, " WHERE id = "...), q.Key, 10)
	}
	return append(text, " ORDER BY id"...)
}

// Mix is the kind of queries that readers send.
type Mix struct {
	// Ranges, Indexes and Windows are shares of all queries; the rest are points.
	Ranges, Indexes, Windows float64
	RangeLength              int64
	// Skew is the exponent of Zipf's law. One that is not above 1 stands for defaultSkew.
	Skew float64
	// Uniform makes all branches and keys equally likely, in place of Zipf's law.
	Uniform bool
}

// ownRowOdds is one in how many queries ask for a row that their branch has edited. Left to chance, nearly every answer
// would be the same on all branches.
const ownRowOdds = 5

// Queries is one reader's endless stream of queries.
type Queries struct {
	plan             *Plan
	mix              Mix
	rand             *rand.Rand
	branches, blocks zipf
	keys             []zipf
}

// Queries returns a stream that draws from r.
func (p *Plan) Queries(mix Mix, r *rand.Rand) *Queries {
	s := &Queries{plan: p, mix: mix, rand: r, branches: newZipf(r, mix.Skew, int64(p.Branches))}
	s.blocks = newZipf(r, mix.Skew, p.Blocks())
	for _, table := range mapdata.Tables() {
		s.keys = append(s.keys, newZipf(r, mix.Skew, p.Rows(table)))
	}
	return s
}

// Next draws a query.
func (s *Queries) Next() Query {
	q := Query{Shape: Point, Branch: Branch(s.draw(s.branches)), Row: Row{Table: anyTable(s.rand)}}
	switch roll := s.rand.Float64(); {
	case roll < s.mix.Ranges:
		q.Shape, q.Length = Range, s.mix.RangeLength
	case roll < s.mix.Ranges+s.mix.Indexes:
		q.Shape, q.Table = Index, mapdata.Places
	case roll < s.mix.Ranges+s.mix.Indexes+s.mix.Windows:
		q.Shape, q.Key = Area, mapdata.Scatter(s.draw(s.blocks), s.blocks.n)
		return q
	}
	keys := s.keys[q.Table]
	q.Key = mapdata.Scatter(s.draw(keys), keys.n)
	if head := s.plan.first(q.Branch).head; head != nil && head.row.Table == q.Table && s.rand.IntN(ownRowOdds) == 0 {
		q.Key = head.row.Key
	}
	return q
}

func (s *Queries) draw(z zipf) int64 {
	if s.mix.Uniform {
		return s.rand.Int64N(z.n)
	}
	return z.rank()
}

// zipf draws from [0, n), rank k 1/(k+1)^skew as often as rank 0.
type zipf struct {
	source *rand.Zipf
	n      int64
}

const defaultSkew = 1.01

func newZipf(r *rand.Rand, skew float64, n int64) zipf {
	if skew <= 1 {
		skew = defaultSkew
	}
	return zipf{rand.NewZipf(r, skew, 1, uint64(n-1)), n}
}

func (z zipf) rank() int64 { return int64(z.source.Uint64()) }
