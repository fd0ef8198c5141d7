package calendar

import (
	"slices"
	"strings"
	"time"
)

// Interval has either months or microseconds.
type Interval struct{ Months, Microseconds int64 }

var unitLengths = map[string]Interval{
	"YEAR": {Months: 12}, "QUARTER": {Months: 3}, "MONTH": {Months: 1},
	"WEEK": {0, 7 * Day.Microseconds()}, "DAY": {0, Day.Microseconds()}, "HOUR": {0, time.Hour.Microseconds()},
	"MINUTE": {0, time.Minute.Microseconds()}, "SECOND": {0, time.Second.Microseconds()}, "MICROSECOND": {0, 1},
}

// Units are the fields of an interval, such as DAY, HOUR and MINUTE for DAY_MINUTE.
type Units []string

// ParseUnits reads the unit of INTERVAL, EXTRACT or TIMESTAMPDIFF.
func ParseUnits(name string) (Units, bool) {
	name = strings.TrimPrefix(strings.ToUpper(name), "SQL_TSI_")
	from, to, compound := strings.Cut(name, "_")
	if !compound || name == "YEAR_MONTH" {
		return strings.Split(name, "_"), compound || unitLengths[name] != Interval{}
	}
	order := Units{"DAY", "HOUR", "MINUTE", "SECOND", "MICROSECOND"}
	first, last := slices.Index(order, from), slices.Index(order, to)
	if first < 0 || last <= first {
		return nil, false
	}
	return order[first : last+1], true
}

// Last is the smallest field.
func (u Units) Last() string { return u[len(u)-1] }

// HasMonths is for YEAR, QUARTER and MONTH.
func (u Units) HasMonths() bool { return unitLengths[u[0]].Months > 0 }

// HasDays reports whether the largest field is a day or more.
func (u Units) HasDays() bool { return u.HasMonths() || u[0] == "WEEK" || u[0] == "DAY" }

// HasTime reports whether the smallest field is less than a day.
func (u Units) HasTime() bool { return !u[len(u)-1:].HasDays() }

// Interval multiplies the last fields by as many counts. It reports false for more than any two dates lie apart.
func (u Units) Interval(counts ...int64) (sum Interval, ok bool) {
	const longest = 1 << 59
	for i, count := range counts {
		length := unitLengths[u[len(u)-len(counts)+i]]
		if limit := longest / (length.Months + length.Microseconds); count > limit || count < -limit {
			return sum, false
		}
		sum = Interval{sum.Months + count*length.Months, sum.Microseconds + count*length.Microseconds}
	}
	return sum, true
}

// Parse reads an interval of several fields, such as '1 10:30'. Those that the text lacks are the first ones.
func (u Units) Parse(text string) (Interval, bool) {
	c := cursor(text)
	c.run(isSpace)
	negative := c.skip("-")
	between := func(b byte) bool { return !isDigit(b) }
	var counts []int64
	var digits string
	for c.run(between); c != ""; c.run(between) {
		if len(counts) == len(u) {
			return Interval{}, false
		}
		digits = c.run(isDigit)
		counts = append(counts, int64(number(digits)))
	}
	if u.Last() == "MICROSECOND" && len(counts) > 0 && len(digits) < MaxDigits {
		counts[len(counts)-1] = fraction(digits).Microseconds()
	}
	interval, ok := u.Interval(counts...)
	if negative {
		interval = interval.Negated()
	}
	return interval, ok
}

// Negated goes the other way.
func (i Interval) Negated() Interval { return Interval{-i.Months, -i.Microseconds} }

// Add stops at the end of a month that is too short. It reports false for a result that no DATETIME holds.
func Add(t time.Time, i Interval) (time.Time, bool) {
	if i.Months == 0 {
		sum := time.UnixMicro(t.UnixMicro() + i.Microseconds).UTC()
		return sum, InRange(sum)
	}
	months := int64(t.Year())*12 + int64(t.Month()-1) + i.Months
	year, month := int(min(months/12, maxYear+1)), int(months%12+1)
	day, ok := Date(year, month, min(t.Day(), DaysIn(year, time.Month(month))))
	return day.Add(TimeOfDay(t)), ok && months >= 0
}

// Between counts the whole units from one date to another.
func (u Units) Between(from, to time.Time) int64 {
	length := unitLengths[u[0]]
	if length.Months == 0 {
		return (to.UnixMicro() - from.UnixMicro()) / length.Microseconds
	}
	if to.Before(from) {
		return -u.Between(to, from)
	}
	months := (to.Year()-from.Year())*12 + int(to.Month()-from.Month())
	if to.Day() < from.Day() || to.Day() == from.Day() && TimeOfDay(to) < TimeOfDay(from) {
		months--
	}
	return int64(months) / length.Months
}

// Extract joins the digits of some fields, as EXTRACT does for every unit but WEEK.
func (u Units) Extract(f Fields) (joined int64) {
	values := map[string]int{
		"YEAR": f.Year, "QUARTER": (f.Month + 2) / 3, "MONTH": f.Month, "DAY": f.Day,
		"HOUR": f.Hour, "MINUTE": f.Minute, "SECOND": f.Second, "MICROSECOND": f.Microsecond,
	}
	for _, name := range u {
		joined *= 100
		if name == "MICROSECOND" {
			joined *= 10_000
		}
		joined += int64(values[name])
	}
	if f.Negative {
		return -joined
	}
	return joined
}

// dayZero is where TO_DAYS would start if year 0 were a leap year, as it is in Go.
var dayZero = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)

// ToDays numbers the days from 1 for 0000-01-01.
func ToDays(t time.Time) int64 {
	days := Units{"DAY"}.Between(dayZero, t)
	if t.Year() == 0 && t.Month() <= time.February {
		days++
	}
	return days
}

// FromDays undoes ToDays from year 1 on, and gives Zero before that or well after the last date.
func FromDays(days int64) (time.Time, bool) {
	if days <= 365 || days >= 3_652_500 {
		return Zero, true
	}
	interval, ok := Units{"DAY"}.Interval(days)
	date, fits := Add(dayZero, interval)
	return date, ok && fits
}
