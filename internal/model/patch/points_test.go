package patch_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
)

// putPoint adds a row with a point among other bytes, and its entry in a spatial index.
func putPoint(entries map[string]string, id int, x, y float64) {
	row := binary.LittleEndian.AppendUint64([]byte("a point: "), math.Float64bits(x))
	entries[key(id)] = string(binary.LittleEndian.AppendUint64(row, math.Float64bits(y))) + "."
	cell := tuple.Box{MinX: x, MinY: y, MaxX: x, MaxY: y}.Cell()
	entries[string(cell[:])] = "."
}

// town has points of seven digits, within a thousandth of a degree.
func town(random *rand.Rand, count int) map[string]string {
	entries := map[string]string{}
	for id := range count {
		putPoint(entries, id, float64(-739_850_000+random.IntN(10_000))/1e7, float64(407_480_000+random.IntN(10_000))/1e7)
	}
	return entries
}

func TestEveryPairOfDoublesArrivesBitForBit(t *testing.T) {
	random, o := rand.New(rand.NewPCG(4, 1)), newOrigin(t, nil)
	odd := []float64{
		0, math.Copysign(0, -1), math.NaN(), math.Inf(1), -math.MaxFloat64, 1 << 40, 1<<40 - 1, 1099.511627776, 0.1 + 0.7, 1e-9,
	}
	coordinate := func() float64 {
		decimal := float64(random.Int64N(1<<random.IntN(45))) / math.Pow10(random.IntN(12)) * float64(1-2*random.IntN(2))
		switch random.IntN(8) {
		case 0:
			return odd[random.IntN(len(odd))]
		case 1:
			return math.Nextafter(decimal, 0)
		}
		return decimal
	}
	for range 60 {
		edits := map[string]string{}
		for range 1 << random.IntN(9) {
			id := random.IntN(500)
			putPoint(edits, id, coordinate(), coordinate())
			line := edits[key(id)]
			for range random.IntN(4) {
				putPoint(edits, id, coordinate(), coordinate())
				line += edits[key(id)][random.IntN(12):]
			}
			if edits[key(id)] = line; random.IntN(5) == 0 {
				edits[key(id)] = o.outOfLine(t, line) + line
			}
		}
		c := o.edit(t, edits)
		c.requireArrival(t, c.pack(t))
	}
}

func TestADecimalPointTakesAboutTheBytesOfItsDigits(t *testing.T) {
	const count = 2000
	random, o := rand.New(rand.NewPCG(5, 1)), newOrigin(t, rows(10))
	for _, what := range []string{"new", "moved"} {
		c := o.edit(t, town(random, count))
		packed := c.pack(t)
		c.requireArrival(t, packed)
		t.Logf("%s: %.1f bytes a point", what, float64(len(packed))/count)
		require.Less(t, len(packed), 11*count, what)
	}
}

// Logs hold such bundles, so this file is never made again.
func TestAStoredBundleOfPointsStillOpens(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 1))
	c := newOrigin(t, town(random, 40)).edit(t, town(random, 60))
	packed, err := os.ReadFile("testdata/points.bundle")
	require.NoError(t, err)
	c.requireArrival(t, packed)
}
