package spatial

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// system is a kind of spatial reference system.
type system int

const (
	// plane is SRID 0, or a projection.
	plane system = iota
	wgs84
	// otherGeographic is any other system of latitudes and longitudes. Dolt stores its coordinates in the order in
	// which they were written, where MySQL puts the longitude first, so stored values may be in either order.
	otherGeographic
)

func (a *arguments) system(srid uint32) system {
	switch srid {
	case 0:
		return plane
	case geometry.WGS84:
		return wgs84
	}
	described, ok := types.SupportedSRIDs[srid]
	if !ok {
		a.fail(erNoSuchSRS, "%s does not know the SRID %d", srid)
	} else if strings.HasPrefix(described.Definition, "GEOGCS") {
		return otherGeographic
	}
	return plane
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

func (a *arguments) requireComputable(srid uint32) {
	if a.system(srid) == otherGeographic {
		a.fail(erNotSupported,
			"%s is not supported in SRID %d; of the geographic reference systems, only 4326 is", srid)
	}
}

func (a *arguments) requirePlane(srid uint32) {
	if a.system(srid) != plane {
		a.fail(erNotForGeographic, "%s works only on a plane")
	}
}

// swapsAxes reads the option axis-order, which may be argument i, and says whether text and WKB have the coordinates
// in the other order than a stored value.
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
	switch a.system(srid) {
	case wgs84:
		return order != "long-lat"
	case otherGeographic:
		return order == "long-lat" && isLatitudeFirst(srid) || order == "lat-long" && !isLatitudeFirst(srid)
	default:
		return false
	}
}

func isLatitudeFirst(srid uint32) bool {
	definition := types.SupportedSRIDs[srid].Definition
	return strings.Index(definition, ",NORTH]") < strings.Index(definition, ",EAST]")
}

// metresPer has the units of length that a measure can be asked for.
var metresPer = map[string]float64{
	"millimetre": 0.001, "centimetre": 0.01, "metre": 1, "kilometre": 1000, "foot": 0.3048, "yard": 0.9144,
	"fathom": 1.8288, "statute mile": 1609.344, "nautical mile": 1852,
	"us survey foot": 0.30480060960121924, "us survey mile": 1609.3472186944375,
}

// lastUnit finds the unit of a projection, which follows that of the system which it projects.
var lastUnit = regexp.MustCompile(`.*UNIT\["[^"]*",([0-9.]+)`)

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
	if a.system(srid) == plane {
		metres, err := strconv.ParseFloat(lastUnit.FindStringSubmatch(types.SupportedSRIDs[srid].Definition)[1], 64)
		a.check(err)
		length *= metres
	}
	return a.finite(length / unit)
}

func (a *arguments) finite(result float64) any {
	if !isFinite(result) {
		return a.fail(erOutOfRange, "the result of %s is too large for a DOUBLE")
	}
	return result
}
