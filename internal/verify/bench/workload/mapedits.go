package workload

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// The mix of map edits stands for OpenStreetMap's changesets, which have at most 10,000 edits and about 100 on average.
// That their sizes are log-normal, with a median of 10, is an assumption.
const (
	medianEdit, largestEdit = 10, 10_000
	editSpread              = 2.2
)

// MapEdits plans count autocommitted INSERTs of new roads, at random times and each on a connection of its own. Every
// plan of one count has the same sizes, so that no run misses the tail by chance.
func (e *Editor) MapEdits(atlas mapdata.Atlas, count int, over time.Duration) []*Transaction {
	plan, times := make([]*Transaction, count), e.randomTimes(count, over)
	for i, rank := range e.rand.Perm(count) {
		normal := math.Sqrt2 * math.Erfinv(2*(float64(rank)+0.5)/float64(count)-1)
		rows := min(max(math.Round(medianEdit*math.Exp(editSpread*normal)), 1), largestEdit)
		t := e.Insert(times[i], int64(rows)*mapdata.Roads.RowBytes())
		t.Statements = []string{insertRoads(atlas, t.Insert)}
		t.Insert, t.After, t.Autocommit = Span{}, nil, true
		plan[i] = t
	}
	return plan
}

// randomTimes are those of a Poisson process, in order.
func (e *Editor) randomTimes(count int, over time.Duration) []time.Duration {
	times := make([]time.Duration, count)
	for i := range times {
		times[i] = time.Duration(e.rand.Float64() * float64(over))
	}
	slices.Sort(times)
	return times
}

func insertRoads(atlas mapdata.Atlas, roads Span) string {
	rows := make([]string, roads.Count)
	for i := range rows {
		row := bytes.TrimSpace(atlas.AppendRow(nil, mapdata.Roads, roads.First+int64(i), 0))
		fields := strings.Split(string(row), "\t")
		for _, text := range []int{2, 3, 7} {
			fields[text] = "'" + fields[text] + "'"
		}
		rows[i] = "(" + strings.Join(fields, ",") + ")"
	}
	return "INSERT INTO roads VALUES " + strings.Join(rows, ",")
}
