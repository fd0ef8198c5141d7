package spatial

import (
	"math"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

const (
	geohashDigits  = "0123456789bcdefghjkmnpqrstuvwxyz"
	bitsPerDigit   = 5
	longestGeohash = 100
)

func geohashes() map[string]function {
	return map[string]function{
		"st_geohash": {least: 2, most: 3, result: types.LongText, evaluate: encodeGeohash},
		"st_longfromgeohash": {least: 1, most: 1, result: types.Float64, evaluate: func(a *arguments) any {
			return a.geohash().X
		}},
		"st_latfromgeohash": {least: 1, most: 1, result: types.Float64, evaluate: func(a *arguments) any {
			return a.geohash().Y
		}},
		"st_pointfromgeohash": {least: 2, most: 2, result: typeOf[pointKind], evaluate: func(a *arguments) any {
			return a.geohash().SetSRID(a.srid(1))
		}},
	}
}

// bisection is the range of a coordinate that the bits so far leave open.
type bisection struct{ low, high float64 }

func wholeGlobe() [2]bisection       { return [2]bisection{{-180, 180}, {-90, 90}} }
func (b *bisection) middle() float64 { return (b.low + b.high) / 2 }

func (b *bisection) keep(upperHalf bool) {
	if upperHalf {
		b.low = b.middle()
	} else {
		b.high = b.middle()
	}
}

// roundest returns the middle, rounded to as few decimals as keep it in the range.
func (b *bisection) roundest() float64 {
	decimals := 0
	for width := b.high - b.low; width <= 0.1 && decimals <= 15; width *= 10 {
		decimals++
	}
	for ; decimals <= 15 && b.low < b.high; decimals++ {
		scale := math.Pow10(decimals)
		if rounded := math.RoundToEven(b.middle()*scale) / scale; b.low <= rounded && rounded <= b.high {
			return rounded
		}
	}
	return b.middle()
}

func encodeGeohash(a *arguments) any {
	var place types.Point
	if a.has(2) {
		place = types.Point{X: a.number(0), Y: a.number(1)}
	} else if place = a.point(0); place.SRID != 0 && place.SRID != srs.WGS84 {
		return a.fail(erWrongArguments, "%s takes a point in SRID 0 or 4326")
	}
	a.checkPlaces(place, 180)
	length := a.integerBetween(len(a.values)-1, 1, longestGeohash)
	open, wanted := wholeGlobe(), [2]float64{place.X, place.Y}
	var hash []byte
	for position := range int(length) {
		digit := 0
		for bit := range bitsPerDigit {
			axis := (position*bitsPerDigit + bit) % 2
			upperHalf := wanted[axis] >= open[axis].middle()
			if open[axis].keep(upperHalf); upperHalf {
				digit |= 1 << (bitsPerDigit - 1 - bit)
			}
		}
		hash = append(hash, geohashDigits[digit])
		if open[0].middle() == place.X && open[1].middle() == place.Y {
			break
		}
	}
	return string(hash)
}

// geohash decodes the first argument.
func (a *arguments) geohash() types.Point {
	hash, open := strings.ToLower(a.text(0)), wholeGlobe()
	if hash == "" || strings.Trim(hash, geohashDigits) != "" {
		a.fail(erWrongValue, "%s was given '%.40s', which is not a geohash", hash)
	}
	for position := range len(hash) {
		digit := strings.IndexByte(geohashDigits, hash[position])
		for bit := range bitsPerDigit {
			open[(position*bitsPerDigit+bit)%2].keep(digit>>(bitsPerDigit-1-bit)&1 == 1)
		}
	}
	return types.Point{X: open[0].roundest(), Y: open[1].roundest()}
}
