package spatial

import (
	"math"
	"strings"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

func (a *arguments) system(srid uint32) srs.System {
	system, known := srs.Of(srid)
	if !known {
		a.fail(erNoSuchSRS, "%s does not know the SRID %d", srid)
	}
	return system
}

func (a *arguments) srid(i int) uint32 {
	srid := a.integer(i)
	if srid < 0 || srid > math.MaxUint32 {
		a.fail(erOutOfRange, "%s needs an SRID from 0 to 4294967295")
		return 0
	}
	a.system(uint32(srid))
	return uint32(srid)
}

func (a *arguments) requirePlane(srid uint32) {
	if a.system(srid).Globe != nil {
		a.fail(erNotForGeographic, "%s works only on a plane")
	}
}

// swapsAxes reads the option axis-order, which may be argument i, and says whether text and WKB have the coordinates
// in the other order than a value.
func (a *arguments) swapsAxes(srid uint32, i int) bool {
	order := "srid-defined"
	if a.has(i) && strings.TrimSpace(a.text(i)) != "" {
		key, setting, _ := strings.Cut(strings.ToLower(a.text(i)), "=")
		order = strings.TrimSpace(setting)
		known := order == "srid-defined" || order == "lat-long" || order == "long-lat"
		if strings.TrimSpace(key) != "axis-order" || !known {
			a.fail(erInvalidOption, "%s has no option '%s'; use axis-order=lat-long, long-lat or srid-defined",
				a.text(i))
		}
	}
	globe := a.system(srid).Globe
	return globe != nil && (order == "lat-long" || order != "long-lat" && globe.LatitudeFirst)
}

// metresPer has the units of length that a measure can be asked for.
var metresPer = map[string]float64{
	"millimetre": 0.001, "centimetre": 0.01, "metre": 1, "kilometre": 1000, "foot": 0.3048, "yard": 0.9144,
	"fathom": 1.8288, "statute mile": 1609.344, "nautical mile": 1852,
	"us survey foot": 0.30480060960121924, "us survey mile": 1609.3472186944375,
}

// inUnit converts a length to the unit that argument i names, if there is one.
func (a *arguments) inUnit(length float64, srid uint32, i int) any {
	if !a.has(i) {
		return a.finite(length)
	}
	if srid == 0 {
		return a.fail(erNoUnit, "%s cannot convert a length in SRID 0, which has no unit")
	}
	unit, ok := metresPer[strings.ToLower(a.text(i))]
	if !ok {
		return a.fail(erUnknownUnit, "%s knows no unit called '%s'", a.text(i))
	}
	if system := a.system(srid); system.Globe == nil {
		length *= system.MetresPerUnit
	}
	return a.finite(length / unit)
}

func (a *arguments) finite(result float64) any {
	if !isFinite(result) {
		return a.fail(erOutOfRange, "the result of %s is too large for a DOUBLE")
	}
	return result
}
