package calendar

import (
	"regexp"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // for machines and images that have no zone files
)

var (
	offsetSyntax = regexp.MustCompile(`^([+-])(\d{1,2}):(\d{1,2})$`)
	nameSyntax   = regexp.MustCompile(`^[A-Za-z][\w+-]*(/[\w+-]+){0,2}$`)
	wordSyntax   = regexp.MustCompile(`[A-Za-z]+`)
	// namedZones has the zones that were found, by their names in lower case.
	namedZones sync.Map
)

func parseOffset(text string) (time.Duration, bool) {
	match := offsetSyntax.FindStringSubmatch(text)
	if match == nil {
		return 0, false
	}
	offset := Clock(number(match[2]), number(match[3]), 0)
	if match[1] == "-" {
		offset = -offset
	}
	return offset, number(match[3]) < 60 && offset > -14*time.Hour && offset <= 14*time.Hour
}

// Zone finds a zone by its offset or its name. SYSTEM is UTC, so that every node gives the same answers.
func Zone(name string) (*time.Location, bool) {
	if strings.EqualFold(name, "SYSTEM") || name == "+00:00" {
		return time.UTC, true
	}
	if zone, found := namedZones.Load(strings.ToLower(name)); found {
		return zone.(*time.Location), true
	}
	if offset, ok := parseOffset(name); ok {
		clock := string(AppendTime(nil, offset.Abs(), 0))
		return time.FixedZone(name[:1]+clock[:len("00:00")], int(offset.Seconds())), true
	}
	if !nameSyntax.MatchString(name) || strings.EqualFold(name, "Local") || strings.EqualFold(name, "localtime") {
		return nil, false
	}
	// MySQL ignores case, and Go's database does not.
	capitalized := wordSyntax.ReplaceAllStringFunc(name, func(word string) string {
		return strings.ToUpper(word[:1]) + strings.ToLower(word[1:])
	})
	for _, spelling := range []string{name, capitalized, strings.ToUpper(name)} {
		if zone, err := time.LoadLocation(spelling); err == nil {
			namedZones.Store(strings.ToLower(name), zone)
			return zone, true
		}
	}
	return nil, false
}

// Wall is what the clocks of a zone show at an instant.
func Wall(instant time.Time, zone *time.Location) time.Time {
	_, offset := instant.In(zone).Zone()
	return instant.UTC().Add(time.Duration(offset) * time.Second)
}

// Instants gives the first and the last instant at which the clocks of a zone show a time. They differ in the hour that
// is repeated when clocks go back. A time that is skipped means the instant of the skip.
func Instants(wall time.Time, zone *time.Location) (first, last time.Time) {
	under := func(near time.Time) time.Time { return wall.UTC().Add(near.Sub(Wall(near, zone))) }
	first, last = under(wall.Add(-Day)), under(wall.Add(Day))
	switch firstShows, lastShows := Wall(first, zone).Equal(wall), Wall(last, zone).Equal(wall); {
	case firstShows && lastShows:
		return first, last
	case firstShows:
		return first, first
	case lastShows:
		return last, last
	}
	skip, _ := first.In(zone).ZoneBounds()
	skip = skip.UTC().Add(time.Duration(wall.Nanosecond()))
	return skip, skip
}
