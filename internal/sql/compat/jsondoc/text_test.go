package jsondoc

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

func TestADoubleHasItsShortestDigits(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		f := float64(r.Int64N(int64(math.Pow10(1+r.IntN(15))))) / math.Pow10(r.IntN(10)) * float64(1-2*r.IntN(2))
		want := strconv.FormatFloat(f, 'f', -1, 64)
		if !strings.Contains(want, ".") {
			want += ".0"
		}
		if got := string(AppendDouble(nil, f)); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
}
