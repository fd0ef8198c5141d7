package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// The shape of editing.
const (
	// mostUpdated is the size in rows past which a transaction is an import of new rows.
	mostUpdated    = 10_000
	mostStatements = 5
	// mergeOdds is one in how many transactions are followed by a merge to the main branch.
	mergeOdds = 10
)

// Editing plans count transactions at random times, and some merges. Their sizes follow a power law from one row to
// largest bytes. Every plan has the same sizes, so that no run misses the tail by chance.
func Editing(editors []*Editor, count int, over time.Duration, largest int64, r *rand.Rand) (plan []*Transaction) {
	times := randomTimes(count, over, r)
	mostRows := float64(max(1, largest/mapdata.Roads.RowBytes()))
	for i, rank := range r.Perm(count) {
		editor, at := editors[r.IntN(len(editors))], times[i]
		rows := int64(math.Pow(mostRows, 1-math.Log(float64(rank+1))/math.Log(float64(max(count, 2)))))
		if kind := r.IntN(3); kind == 0 || rows > mostUpdated {
			plan = append(plan, editor.Insert(at, rows*mapdata.Roads.RowBytes()))
		} else {
			plan = append(plan, editor.Update(at, rows, 1+r.IntN(mostStatements), kind == 1))
		}
		if r.IntN(mergeOdds) == 0 {
			plan = append(plan, editor.Merge(at))
		}
	}
	return plan
}

// InsertMix plans count inserts at random times, by the editors in turn. Their sizes are log-normal, with a mean of
// about 100 rows, as OpenStreetMap's changesets have. Every plan has the same sizes.
func InsertMix(editors []*Editor, count int, over time.Duration, r *rand.Rand) []*Transaction {
	const medianRows, sigma, mostRows = 10, 2.2, 10_000
	times, plan := randomTimes(count, over, r), make([]*Transaction, count)
	for i, rank := range r.Perm(count) {
		deviation := math.Sqrt2 * math.Erfinv(2*(float64(rank)+0.5)/float64(count)-1)
		rows := min(mostRows, int64(math.Round(medianRows*math.Exp(sigma*deviation))))
		plan[i] = editors[i%len(editors)].Insert(times[i], rows*mapdata.Roads.RowBytes())
	}
	return plan
}

// randomTimes returns count moments of a period, in order.
func randomTimes(count int, over time.Duration, r *rand.Rand) []time.Duration {
	times := make([]time.Duration, count)
	for i := range times {
		times[i] = time.Duration(r.Float64() * float64(over))
	}
	slices.Sort(times)
	return times
}
