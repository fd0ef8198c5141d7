// Package calendar reads, prints and computes with dates and times by MySQL's rules.
//
// A date is a time.Time whose fields are what a clock on the wall shows, with no offset from UTC. A TIME is a
// time.Duration, since it may be negative or longer than a day.
package calendar

import (
	"strconv"
	"strings"
	"time"
)

const (
	// MaxDigits is the most digits that a fraction of a second has.
	MaxDigits = 6
	// Day is the length of a day on the wall, where no clock is ever changed.
	Day = 24 * time.Hour
	// MaxTime is the largest TIME.
	MaxTime = 838*time.Hour + 59*time.Minute + 59*time.Second

	maxYear = 9999
)

// Zero stands for 0000-00-00, here and in go-mysql-server.
var Zero = time.Date(0, 0, 0, 0, 0, 0, 0, time.UTC)

// Reading is a date that was read from a text or a number.
type Reading struct {
	Date time.Time
	// HasTime tells a DATETIME from a DATE.
	HasTime bool
	// Digits counts those of the fraction.
	Digits int
	// Absolute marks a text that gave its offset. Date is then in UTC.
	Absolute bool
	// Truncated marks a text that went on after the date.
	Truncated bool
	// Partial is set for a text that is no date only because its month or its day is 0.
	Partial *Fields
}

// cursor is what is left of a text.
type cursor string

func isDigit(c byte) bool { return '0' <= c && c <= '9' }
func isSpace(c byte) bool { return c == ' ' || '\t' <= c && c <= '\r' }
func isAlpha(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }
func isPunct(c byte) bool { return ' ' < c && c < 0x7f && !isDigit(c) && !isAlpha(c) }

func (c *cursor) at(class func(byte) bool) bool { return len(*c) > 0 && class((*c)[0]) }

// take consumes up to limit bytes of a class.
func (c *cursor) take(class func(byte) bool, limit int) string {
	n := 0
	for n < min(limit, len(*c)) && class((*c)[n]) {
		n++
	}
	taken := string((*c)[:n])
	*c = (*c)[n:]
	return taken
}

func (c *cursor) run(class func(byte) bool) string { return c.take(class, len(*c)) }

func (c *cursor) skip(prefix string) bool {
	rest, found := strings.CutPrefix(string(*c), prefix)
	*c = cursor(rest)
	return found
}

// number is 0 for no digits, and the largest int for too many.
func number(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}

// fraction rounds the digits after a point to microseconds.
func fraction(digits string) time.Duration {
	return time.Duration(number((digits + "000000000")[:9])).Round(time.Microsecond)
}

// FullYear puts a year of two digits between 1970 and 2069.
func FullYear(year int) int {
	if year < 70 {
		return year + 2000
	}
	return year + 1900
}

// DaysIn is the length of a month. MySQL's year 0 is no leap year.
func DaysIn(year int, month time.Month) int {
	return time.Date(max(year, 1), month+1, 0, 0, 0, 0, 0, time.UTC).Day()
}

// Date reports false for a day that the calendar lacks.
func Date(year, month, day int) (time.Time, bool) {
	exists := year >= 0 && year <= maxYear && month >= 1 && month <= 12 && day >= 1 &&
		day <= DaysIn(year, time.Month(month))
	return time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC), exists
}

// Clock is a TIME.
func Clock(hours, minutes, seconds int) time.Duration {
	return time.Duration(hours)*time.Hour + time.Duration(minutes)*time.Minute + time.Duration(seconds)*time.Second
}

// Midnight drops the time of day.
func Midnight(t time.Time) time.Time { return t.Truncate(Day) }

// TimeOfDay drops the date.
func TimeOfDay(t time.Time) time.Duration { return t.Sub(Midnight(t)) }

// InRange reports whether a DATETIME can hold a date.
func InRange(t time.Time) bool { return t.Year() >= 0 && t.Year() <= maxYear }

// The fields of a date, in the order in which they are written.
const (
	yearField = iota
	monthField
	dayField
	hourField
	minuteField
	secondField
	fieldCount
)

// ParseDate reads a date, with or without a time. Any punctuation may stand between its fields, or none at all.
func ParseDate(text string) (r Reading, ok bool) {
	c := cursor(text)
	c.run(isSpace)
	fields, count := c.dateFields()
	if count <= dayField {
		return r, false
	}
	var part time.Duration
	if count == fieldCount && c.skip(".") {
		digits := c.run(isDigit)
		part, r.Digits = fraction(digits), min(len(digits), MaxDigits)
	}
	if count == fieldCount && (strings.HasPrefix(string(c), "+") || strings.HasPrefix(string(c), "-")) {
		offset, valid := parseOffset(strings.TrimRight(string(c), " "))
		if !valid || len(c) < len("+00:00") {
			return r, false
		}
		part, r.Absolute, c = part-offset, true, ""
	}
	c.run(isSpace)
	r.HasTime, r.Truncated = count > hourField, c != ""
	if fields == [fieldCount]int{} && part == 0 {
		r.Date = Zero
		return r, !r.Truncated
	}
	day, ok := Date(fields[yearField], fields[monthField], fields[dayField])
	r.Date = day.Add(Clock(fields[hourField], fields[minuteField], fields[secondField]) + part)
	if fields[hourField] > 23 || fields[minuteField] > 59 || fields[secondField] > 59 {
		return r, false
	}
	if month, day := fields[monthField], fields[dayField]; month*day == 0 && month <= 12 && day <= 31 {
		partial := FieldsOfTime(TimeOfDay(r.Date))
		partial.Year, partial.Month, partial.Day = fields[yearField], month, day
		r.Partial = &partial
	}
	return r, ok && InRange(r.Date)
}

// dateFields counts no fields if the text is malformed.
func (c *cursor) dateFields() (fields [fieldCount]int, count int) {
	ahead := *c
	first := ahead.run(func(b byte) bool { return isDigit(b) || b == 'T' })
	yearWidth, width := len(*c), len(*c)
	if ahead == "" || ahead[0] == '.' && strings.Count(string(ahead), ".") == 1 || ahead[0] == '.' && len(first) > 4 {
		yearWidth, width = 2, 2
		if len(first) == 4 || len(first) == 8 || len(first) >= 14 {
			yearWidth = 4
		}
	}
	for ; count < fieldCount && c.at(isDigit); count++ {
		if count == yearField {
			digits := c.take(isDigit, yearWidth)
			fields[count], yearWidth = number(digits), len(digits)
		} else {
			fields[count] = number(c.take(isDigit, width))
		}
		if count == secondField || count == dayField && c.skip("T") {
			continue
		}
		between := c.run(func(b byte) bool { return isPunct(b) || isSpace(b) })
		if count != dayField && strings.ContainsAny(between, " \t\r\n") {
			return fields, 0
		}
	}
	if yearWidth == 2 && fields != [fieldCount]int{} {
		fields[yearField] = FullYear(fields[yearField])
	}
	return fields, count
}

// ParseNumber reads a date from the digits of a number, which may have lost its leading zeros.
func ParseNumber(digits string) (Reading, bool) {
	whole, part, _ := strings.Cut(digits, ".")
	if whole == "0" {
		return Reading{Date: Zero}, true
	}
	for _, width := range []int{len("YYMMDD"), len("YYYYMMDD"), len("YYMMDDhhmmss"), len("YYYYMMDDhhmmss")} {
		if len(whole) > width || strings.HasPrefix(whole, "-") {
			continue
		}
		whole = strings.Repeat("0", width-len(whole)) + whole
		if width > len("YYYYMMDD") {
			whole += "." + part
		}
		r, ok := ParseDate(whole)
		r.Partial = nil
		return r, ok
	}
	return Reading{}, false
}

// TimeReading is a TIME that was read from a text.
type TimeReading struct {
	Time   time.Duration
	Digits int
	// Truncated marks a text that went on after the time, or a time that was cut to MaxTime.
	Truncated bool
}

// ParseDatetime is ParseDate for a place where a TIME may stand too. It takes only what cannot be a TIME.
func ParseDatetime(text string) (Reading, bool) {
	text = strings.TrimSpace(text)
	r, ok := ParseDate(text)
	whole, _, _ := strings.Cut(text, ".")
	return r, ok && len(text) >= len("YYMMDDhhmmss") && (strings.Contains(text, " ") || r.HasTime && len(whole) >= 12)
}

// ParseTime reads "D hh:mm:ss.f", any shorter form of it, or the time of day of a date.
func ParseTime(text string) (r TimeReading, ok bool) {
	if date, ok := ParseDatetime(text); ok {
		return TimeReading{TimeOfDay(date.Date), date.Digits, date.Truncated}, true
	}
	c := cursor(text)
	c.run(isSpace)
	negative := c.skip("-")
	if !c.at(isDigit) && !strings.HasPrefix(string(c), ".") {
		return r, false
	}
	hours, minutes, seconds := c.timeFields()
	if c.skip(".") {
		digits := c.run(isDigit)
		r.Time, r.Digits = fraction(digits), min(len(digits), MaxDigits)
	}
	c.run(isSpace)
	r.Time += Clock(min(hours, 839), minutes, seconds)
	r.Time, r.Truncated = min(r.Time, MaxTime), c != "" || r.Time > MaxTime
	if negative {
		r.Time = -r.Time
	}
	return r, minutes < 60 && seconds < 60
}

func (c *cursor) timeFields() (hours, minutes, seconds int) {
	const beyondAnyTime = 1 << 32
	next := func() int { return min(number(c.run(isDigit)), beyondAnyTime) }
	colon := func() bool { return len(*c) > 1 && isDigit((*c)[1]) && c.skip(":") }
	hours = next()
	if c.run(isSpace) != "" && len(*c) > 1 && c.at(isDigit) {
		hours = 24*hours + next()
	} else if len(*c) < 2 || (*c)[0] != ':' || !isDigit((*c)[1]) {
		return hours / 10000, hours / 100 % 100, hours % 100
	}
	if colon() {
		minutes = next()
	}
	if colon() {
		seconds = next()
	}
	return hours, minutes, seconds
}
