package geometry

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

const degree = math.Pi / 180

// eastward is how far east of one longitude another lies, from -180 to 180.
func eastward(from, to float64) float64 {
	switch difference := to - from; {
	case difference > 180:
		return difference - 360
	case difference < -180:
		return difference + 360
	default:
		return difference
	}
}

// CentralAngle is the angle between two places on a sphere, in radians.
func CentralAngle(a, b types.Point) float64 {
	north, east := math.Sin((b.Y-a.Y)*degree/2), math.Sin(eastward(a.X, b.X)*degree/2)
	return 2 * math.Asin(math.Sqrt(min(1, north*north+math.Cos(a.Y*degree)*math.Cos(b.Y*degree)*east*east)))
}

// metresBetween uses Andoyer's formula, because MySQL does. It is off by about one part in 100,000.
func metresBetween(globe *srs.Globe, a, b types.Point) float64 {
	angle := CentralAngle(a, b)
	if angle == 0 || isPole(a) && a.Y == b.Y {
		return 0
	}
	sinMean, cosMean := math.Sincos((a.Y + b.Y) * degree / 2)
	sinHalf, cosHalf := math.Sincos((a.Y - b.Y) * degree / 2)
	sin, cos := math.Sincos(angle / 2)
	correction := (angle + 6*sin*cos) * square(cosMean*sinHalf/sin)
	if cos > 1e-8 {
		correction += (angle - 6*sin*cos) * square(sinMean*cosHalf/cos)
	}
	return globe.Radius * (angle - globe.Flattening/2*correction)
}

func square(x float64) float64 { return x * x }

type vector struct{ x, y, z float64 }

func (v vector) dot(w vector) float64 { return v.x*w.x + v.y*w.y + v.z*w.z }

func (v vector) cross(w vector) vector {
	return vector{v.y*w.z - v.z*w.y, v.z*w.x - v.x*w.z, v.x*w.y - v.y*w.x}
}

func (v vector) length() float64        { return math.Sqrt(v.dot(v)) }
func (v vector) angle(w vector) float64 { return math.Atan2(v.cross(w).length(), v.dot(w)) }

func (v vector) chord(w vector) float64 { return vector{v.x - w.x, v.y - w.y, v.z - w.z}.length() }

// direction takes radians.
func direction(longitude, latitude float64) vector {
	sinLongitude, cosLongitude := math.Sincos(longitude)
	sin, cos := math.Sincos(latitude)
	return vector{cos * cosLongitude, cos * sinLongitude, sin}
}

// geodesic is an edge, as an arc of a great circle on Bessel's auxiliary sphere. There, latitudes are reduced, and
// longitudes run ahead of the ellipsoid's in proportion to the way gone. That holds to first order in the flattening.
type geodesic struct {
	flattening float64
	start      types.Point
	from, to   vector
	// width is the difference in longitude on the sphere, and arc the length there, in radians.
	width, arc float64
	// lead is how far the sphere's longitude runs ahead for each radian of arc.
	lead float64
}

// refinements is enough for a fixed-point iteration that gains a factor of the flattening each time.
const refinements = 5

// newGeodesic gives the same result for either order of the ends, so that shapes which share an edge agree on it.
func newGeodesic(globe *srs.Globe, a, b types.Point) geodesic {
	flattening := globe.Flattening
	if eastward(a.X, b.X) < 0 {
		a, b = b, a
	}
	reduced := func(latitude float64) float64 { return math.Atan((1 - flattening) * math.Tan(latitude*degree)) }
	g := geodesic{flattening: flattening, start: a, from: direction(0, reduced(a.Y))}
	width, latitude := eastward(a.X, b.X)*degree, reduced(b.Y)
	for range refinements {
		g.width = min(width+g.lead*g.arc, math.Pi)
		g.to = direction(g.width, latitude)
		if g.arc = g.from.angle(g.to); g.arc == 0 {
			break
		}
		normal := g.from.cross(g.to)
		g.lead = flattening * normal.z / normal.length()
	}
	return g
}

func (g geodesic) latitudeOf(v vector) float64 {
	return math.Atan2(v.z, (1-g.flattening)*math.Hypot(v.x, v.y)) / degree
}

// at returns the place at a fraction of the way from the western end. Its longitude may exceed 180.
func (g geodesic) at(fraction float64) types.Point {
	if g.arc == 0 {
		return g.start
	}
	p, q := math.Sin((1-fraction)*g.arc), math.Sin(fraction*g.arc)
	v := vector{p*g.from.x + q*g.to.x, p*g.from.y + q*g.to.y, p*g.from.z + q*g.to.z}
	return types.Point{X: g.start.X + (math.Atan2(v.y, v.x)-g.lead*g.arc*fraction)/degree, Y: g.latitudeOf(v)}
}

// latitudeAt returns where the edge crosses a meridian that lies strictly between its ends.
func (g geodesic) latitudeAt(longitude float64) float64 {
	tanFrom, tanTo := g.from.z/g.from.x, g.to.z/math.Hypot(g.to.x, g.to.y)
	east := eastward(g.start.X, longitude) * degree
	var v vector
	ahead := east * g.width / (g.width - g.lead*g.arc)
	for range refinements {
		v.y, v.x = math.Sincos(ahead)
		v.z = (tanFrom*math.Sin(g.width-ahead) + tanTo*v.y) / math.Sin(g.width)
		ahead = east + g.lead*g.from.angle(v)
	}
	return g.latitudeOf(v)
}

// apex returns the latitude at which the edge turns back from a pole, if it does.
func (g geodesic) apex() (latitude float64, ok bool) {
	normal := g.from.cross(g.to)
	risingAtStart, risingAtEnd := normal.cross(g.from).z, normal.cross(g.to).z
	if risingAtStart*risingAtEnd >= 0 {
		return 0, false
	}
	return math.Copysign(g.latitudeOf(vector{x: normal.z, z: math.Hypot(normal.x, normal.y)}), risingAtStart), true
}

// maxSag bounds, without trigonometry, how far in latitude an edge of this width strays from a straight line on a
// chart of longitudes and latitudes, if its ends are at about the same latitude.
func maxSag(width float64) float64 {
	if math.Abs(width) > 20 {
		return 90
	}
	return width * width / 800
}
