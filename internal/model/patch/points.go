package patch

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/relaychain/relaychain/internal/base/zorder"
)

// Coordinates are mostly written as short decimals, and lie near each other. As doubles they have five or six bytes each
// that no compressor can shorten, and a spatial index repeats those bits in another order. So a script gives such a point
// in units of its last digit, and as a step from a point nearby. journal/points-as-decimals.md has the measurements.

const (
	pointSize  = 16
	mostDigits = 9
	// mostUnits bounds a coordinate. Beyond it the decimal would be about as long as the double.
	mostUnits = 1 << 40
)

// point is the bits of two doubles.
type point [2]uint64

// pointForm says how a point is given. Its number is the n of a link step, and never zero.
type pointForm struct {
	// isWoven is set for the bytes of a place on a Z-order curve, and otherwise they are two little-endian doubles.
	isWoven bool
	// followsModel is set if the step is from the point that the model has in this place, and not from the script's last.
	followsModel bool
	digits       int
}

func (f pointForm) number() int {
	n := 1 + (mostDigits-f.digits)<<2
	if f.isWoven {
		n++
	}
	if f.followsModel {
		n += 2
	}
	return n
}

func formOf(number int) (_ pointForm, ok bool) {
	n := number - 1
	return pointForm{isWoven: n&1 != 0, followsModel: n&2 != 0, digits: mostDigits - n>>2}, n>>2 <= mostDigits
}

// read reports false if data has no room for a point at that place.
func (f pointForm) read(data []byte, at int) (_ point, ok bool) {
	if at < 0 || at > len(data)-pointSize {
		return point{}, false
	} else if !f.isWoven {
		return point{binary.LittleEndian.Uint64(data[at:]), binary.LittleEndian.Uint64(data[at+8:])}, true
	}
	corner := zorder.Unweave([pointSize]byte(data[at:]))
	return point{zorder.Unsortable(corner[0]), zorder.Unsortable(corner[1])}, true
}

func (f pointForm) append(out []byte, p point) []byte {
	if !f.isWoven {
		return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(out, p[0]), p[1])
	}
	woven := zorder.Weave([2]uint64{zorder.Sortable(p[0]), zorder.Sortable(p[1])})
	return append(out, woven[:]...)
}

var unitsInOne = [mostDigits + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

// units gives the nearest decimals, or zero for a coordinate that has none. It and pointOf use only operations that every
// machine rounds alike.
func (f pointForm) units(p point) (units [2]int64) {
	for i, coordinate := range p {
		if scaled := math.RoundToEven(math.Float64frombits(coordinate) * unitsInOne[f.digits]); math.Abs(scaled) < mostUnits {
			units[i] = int64(scaled)
		}
	}
	return units
}

func (f pointForm) pointOf(units [2]int64) point {
	one := unitsInOne[f.digits]
	return point{math.Float64bits(float64(units[0]) / one), math.Float64bits(float64(units[1]) / one)}
}

// fit changes the digits if it must, and reports whether the form then gives the very bits of p.
func (f *pointForm) fit(p point) bool {
	if f.pointOf(f.units(p)) == p {
		return true
	}
	for other := (pointForm{isWoven: f.isWoven}); other.digits <= mostDigits; other.digits++ {
		if other.pointOf(other.units(p)) == p {
			*f = other
			return true
		}
	}
	return false
}

// point makes the one of a link step. The model may have one at a place.
func (r *runner) point(out []byte, number int, model []byte, at int) (_ []byte, ok bool) {
	form, ok := formOf(number)
	if ok && form.followsModel {
		r.lastPoint, ok = form.read(model, at)
	}
	if !ok {
		return out, false
	}
	units := form.units(r.lastPoint)
	for i := range units {
		units[i] += int64(unzigzag(r.bytes.Uvarint()))
	}
	r.lastPoint = form.pointOf(units)
	r.novel += pointSize
	return form.append(out, r.lastPoint), true
}

// pointWriter finds and writes the points of one script.
type pointWriter struct {
	last point
	// digits only change when a point needs more, so that the steps repeat.
	digits int
}

// findInKey looks where the key of a spatial index has a point: after a level of zero.
func (w *pointWriter) findInKey(spots []spot, key []byte) []spot {
	if len(key) > pointSize && key[0] == 0 {
		spots, _ = w.try(spots, pointForm{isWoven: true}, key, 1)
	}
	return spots
}

// findInValue looks for the points that lie at least partly from first up to end. It passes over those that the model has
// equally far from its start or its end.
func (w *pointWriter) findInValue(spots []spot, model, value []byte, first, end int) []spot {
	for at := max(first-pointSize+1, 0); at < min(end, len(value)-pointSize+1); at++ {
		if !isUsualExponent(value[at+7]) || !isUsualExponent(value[at+15]) {
			continue
		}
		found, isPoint := w.try(spots, pointForm{}, value, at)
		if !isPoint {
			continue
		}
		own := found[len(found)-1].point
		fromStart, _ := pointForm{}.read(model, at)
		fromEnd, _ := pointForm{}.read(model, at+len(model)-len(value))
		if own != fromStart && own != fromEnd {
			spots = found
		}
		at += pointSize - 1
	}
	return spots
}

// isUsualExponent takes the top byte of a double, and is true from about 0.00003 to 8 billion, of either sign.
func isUsualExponent(top byte) bool { return top&0x7f-0x3f <= 2 }

func (w *pointWriter) try(spots []spot, form pointForm, text []byte, at int) (_ []spot, isPoint bool) {
	p, _ := form.read(text, at)
	if form.digits = w.digits; !isUsualExponent(byte(p[0]>>56)) || !form.fit(p) {
		return spots, false
	}
	w.digits = form.digits
	return append(spots, spot{at: at, size: pointSize, point: p, form: form}), true
}

// write takes the shorter step: from the last point, or from what the model has at a place.
func (w *pointWriter) write(to *script, s spot, model []byte, at int) {
	form, units := s.form, s.form.units(s.point)
	stepFrom := func(near point) (step [2]uint64, size int) {
		for i, start := range form.units(near) {
			step[i] = zigzag(int(units[i] - start))
		}
		return step, bits.Len64(step[0]) + bits.Len64(step[1])
	}
	step, size := stepFrom(w.last)
	if near, has := form.read(model, at); has && near != w.last {
		const worthAnotherStep = 6 // bits
		if other, otherSize := stepFrom(near); otherSize+worthAnotherStep < size {
			step, form.followsModel = other, true
		}
	}
	to.step(link, form.number())
	to.bytes, w.last = binary.AppendUvarint(binary.AppendUvarint(to.bytes, step[0]), step[1]), s.point
}
