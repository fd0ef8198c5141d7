// Package changeset plans edits that are shaped like OpenStreetMap's, and knows the right answers about them.
//
// A run edits no row twice. So each row has two possible states, merges never conflict, and any answer can be judged.
package changeset

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// World is the map before any edit.
type World struct {
	Seed uint64
	// Nodes is the number of points. There are an eighth as many ways.
	Nodes int64
}

// table holds one kind of feature.
type table string

const (
	nodes table = "nodes"
	ways  table = "ways"
)

// Features with adjacent keys lie in one cell, as one mapper drew them. The cells of one town have keys far apart.
const (
	cellsPerTown = 256
	townWidth    = 16
	// cellSize is in units of 1e-7 degrees, like all coordinates here.
	cellSize = 20_000
)

func (t table) perCell() int64 {
	if t == ways {
		return 4
	}
	return 32
}

type (
	cell int64
	key  struct {
		table table
		id    int64
	}
	point struct{ latitude, longitude int64 }
)

func (w World) cells() cell { return cell(max(1, w.Nodes/nodes.perCell())) }

func (w World) towns() cell { return max(1, w.cells()/cellsPerTown) }

// corner is the cell's south-west one.
func (w World) corner(c cell) point {
	const townsInARow, townSize = 256, 2 * townWidth * cellSize
	town, place := int64(c%w.towns()), int64(c/w.towns())
	return point{
		400_000_000 + town/townsInARow*townSize + place/townWidth*cellSize,
		50_000_000 + town%townsInARow*townSize + place%townWidth*cellSize,
	}
}

// feature is one row.
type feature struct {
	key
	version, changeset int64
	// tags is JSON as both databases print it.
	tags   string
	points []point
}

// original is the row of a key that the world begins with.
func (w World) original(k key) feature {
	home := cell(k.id / k.table.perCell())
	dice := rand.New(rand.NewPCG(w.Seed+uint64(k.table.perCell()), uint64(k.id)))
	return feature{k, 1 + dice.Int64N(3), int64(home), drawTags(k.table, dice), w.drawPoints(k.table, home, dice)}
}

// drawPoints keeps off the cell's edges, so that no two databases disagree about a box.
func (w World) drawPoints(t table, in cell, dice *rand.Rand) []point {
	const edge = 100
	points, corner := make([]point, 1), w.corner(in)
	if t == ways {
		points = make([]point, 3+int(dice.ExpFloat64()*6))
	}
	for i := range points {
		points[i] = point{
			corner.latitude + edge + dice.Int64N(cellSize-2*edge), corner.longitude + edge + dice.Int64N(cellSize-2*edge),
		}
	}
	return points
}

// vocabulary is sorted as JSON's keys are printed: by length, and then by bytes. A key without values takes any word.
var vocabulary = []struct {
	key    string
	values []string
}{
	{"name", nil},
	{"source", []string{"survey", "aerial imagery", "local knowledge"}},
	{"amenity", []string{"bench", "parking", "school", "restaurant", "place_of_worship"}},
	{"highway", []string{"residential", "service", "footway", "track", "crossing"}},
	{"surface", []string{"asphalt", "unpaved", "paving_stones"}},
	{"building", []string{"yes", "house", "apartments"}},
	{"addr:street", nil},
}

// drawTags leaves most points bare, since they only give ways their shape.
func drawTags(t table, dice *rand.Rand) string {
	if t == nodes && dice.IntN(10) > 0 {
		return "{}"
	}
	var tags []string
	for _, tag := range vocabulary {
		if dice.IntN(5) >= 2 {
			continue
		}
		value := strconv.FormatUint(dice.Uint64()>>20, 36) + " Street"
		if tag.values != nil {
			value = tag.values[dice.IntN(len(tag.values))]
		}
		tags = append(tags, fmt.Sprintf("%q: %q", tag.key, value))
	}
	return "{" + strings.Join(tags, ", ") + "}"
}
