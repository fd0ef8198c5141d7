// Package srs describes spatial reference systems, by their SRIDs.
package srs

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql/types"
)

// WGS84 is the SRID of GPS and GeoJSON.
const WGS84 = types.GeoSpatialSRID

// System is a plane, or a globe of longitudes and latitudes.
type System struct {
	// Globe is nil for a plane.
	Globe *Globe
	// MetresPerUnit is that of a projection, and zero otherwise.
	MetresPerUnit float64
}

// Globe is a geographic system. Values have the longitude as X, as MySQL's bytes do, whatever the order of its axes.
type Globe struct {
	SRID uint32
	// Radius is that of the equator, in metres. A sphere has no Flattening.
	Radius, Flattening float64
	// LatitudeFirst is the order of WKT, WKB, ST_X and ST_Y.
	LatitudeFirst bool
	// HalfTurn is 180 for degrees, and 200 for grads.
	HalfTurn float64
}

var (
	wgs84     = parse(WGS84, types.SupportedSRIDs[WGS84].Definition)
	described sync.Map // of System by SRID
)

// Of returns a system, or a plane and false if the SRID is unknown.
func Of(srid uint32) (_ System, known bool) {
	switch srid {
	case 0:
		return System{}, true
	case WGS84:
		return wgs84, true
	}
	if system := recent[srid%uint32(len(recent))].Load(); system != nil && system.srid == srid {
		return system.System, true
	}
	return lookUp(srid)
}

// recent is quicker than described, which matters as each row asks several times.
var recent [61]atomic.Pointer[numbered]

type numbered struct {
	System
	srid uint32
}

func lookUp(srid uint32) (_ System, known bool) {
	if system, ok := described.Load(srid); ok {
		recent[srid%uint32(len(recent))].Store(&numbered{system.(System), srid})
		return system.(System), true
	}
	listed, known := types.SupportedSRIDs[srid]
	if !known {
		return System{}, false
	}
	system, _ := described.LoadOrStore(srid, parse(srid, listed.Definition))
	return system.(System), true
}

// GlobeOf returns nil unless the SRID is of a geographic system.
func GlobeOf(srid uint32) *Globe {
	system, _ := Of(srid)
	return system.Globe
}

var (
	// lastUnit finds the unit of a projection, which follows that of the system which it projects.
	lastUnit = regexp.MustCompile(`.*UNIT\["[^"]*",([0-9.]+)`)
	spheroid = regexp.MustCompile(`SPHEROID\["[^"]*",([0-9.]+),([0-9.]+)`)
)

// parse reads a definition in well-known text. All are built in, and a test reads each.
func parse(srid uint32, definition string) System {
	number := func(text string) float64 {
		parsed, _ := strconv.ParseFloat(text, 64)
		return parsed
	}
	unit := number(lastUnit.FindStringSubmatch(definition)[1])
	if !strings.HasPrefix(definition, "GEOGCS") {
		return System{MetresPerUnit: unit}
	}
	size := spheroid.FindStringSubmatch(definition)
	globe := &Globe{
		SRID: srid, Radius: number(size[1]), HalfTurn: math.Round(math.Pi / unit),
		LatitudeFirst: strings.Index(definition, ",NORTH]") < strings.Index(definition, ",EAST]"),
	}
	if inverse := number(size[2]); inverse != 0 {
		globe.Flattening = 1 / inverse
	}
	return System{Globe: globe}
}

// MeanRadius is that of the sphere which stands in for the ellipsoid.
func (g *Globe) MeanRadius() float64 { return g.Radius * (1 - g.Flattening/3) }

// InDegrees converts a place from the globe's unit.
func (g *Globe) InDegrees(p types.Point) types.Point {
	if g.HalfTurn != 180 {
		p.X, p.Y = p.X*180/g.HalfTurn, p.Y*180/g.HalfTurn
	}
	return p
}

// IsStoredSwapped reports whether Dolt's bytes have the latitude first. They keep the order of the WKT, except in WGS 84.
func (g *Globe) IsStoredSwapped() bool { return g != nil && g.LatitudeFirst && g.SRID != WGS84 }

// SwapForStorage turns a value into the one whose bytes Dolt stores, and that back again.
func SwapForStorage(shape types.GeometryValue) types.GeometryValue {
	if GlobeOf(shape.GetSRID()).IsStoredSwapped() {
		return shape.Swap()
	}
	return shape
}
