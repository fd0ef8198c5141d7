package calendar

import (
	"fmt"
	"strconv"
	"time"
)

// AppendDate prints a DATE.
func AppendDate(dst []byte, t time.Time) []byte {
	if t.Equal(Zero) {
		return append(dst, "0000-00-00"...)
	}
	return t.AppendFormat(dst, time.DateOnly)
}

// AppendDatetime prints a DATETIME with so many digits of its fraction.
func AppendDatetime(dst []byte, t time.Time, digits int) []byte {
	return AppendTime(append(AppendDate(dst, t), ' '), TimeOfDay(t), digits)
}

// AppendTime prints a TIME with so many digits of its fraction.
func AppendTime(dst []byte, d time.Duration, digits int) []byte {
	if d < 0 {
		dst = append(dst, '-')
	}
	f := FieldsOfTime(d)
	dst = append(appendPadded(dst, f.Hour, 2), ':')
	dst = appendPadded(append(appendPadded(dst, f.Minute, 2), ':'), f.Second, 2)
	if digits == 0 {
		return dst
	}
	dst = appendPadded(append(dst, '.'), f.Microsecond, MaxDigits)
	return dst[:len(dst)-MaxDigits+digits]
}

func appendPadded(dst []byte, n, width int) []byte {
	for limit := 10; width > 1; width, limit = width-1, limit*10 {
		if n < limit {
			dst = append(dst, '0')
		}
	}
	return strconv.AppendInt(dst, int64(n), 10)
}

// Unit is the step between times that have so many digits of a fraction.
func Unit(digits int) time.Duration {
	unit := time.Second
	for range digits {
		unit /= 10
	}
	return unit
}

// Fields are the parts of a date or a TIME. A TIME and the zero date have no month.
type Fields struct {
	Negative                          bool
	Year, Month, Day                  int
	Hour, Minute, Second, Microsecond int
}

// FieldsOfTime takes a TIME apart.
func FieldsOfTime(d time.Duration) Fields {
	size := d.Abs()
	return Fields{
		Negative: d < 0, Hour: int(size / time.Hour), Minute: int(size / time.Minute % 60),
		Second: int(size / time.Second % 60), Microsecond: int(size % time.Second / time.Microsecond),
	}
}

// FieldsOf takes a date apart.
func FieldsOf(t time.Time) Fields {
	f := FieldsOfTime(TimeOfDay(t))
	if !t.Equal(Zero) {
		f.Year, f.Month, f.Day = t.Year(), int(t.Month()), t.Day()
	}
	return f
}

// Format is DATE_FORMAT and TIME_FORMAT. It reports false if the format asks a TIME for what only a date has.
func Format(f Fields, format string) (string, bool) {
	var out []byte
	if f.Negative {
		out = append(out, '-')
	}
	for i := 0; i < len(format); i++ {
		if format[i] != '%' || i == len(format)-1 {
			out = append(out, format[i])
			continue
		}
		i++
		part, ok := f.specifier(format[i])
		if !ok {
			return "", false
		}
		out = append(out, part...)
	}
	return string(out), format != ""
}

func padded(n, width int) string { return string(appendPadded(nil, n, width)) }

func (f Fields) specifier(letter byte) (string, bool) {
	hour12, half := (f.Hour+11)%12+1, [2]string{"AM", "PM"}[f.Hour%24/12]
	switch letter {
	case 'Y':
		return padded(f.Year, 4), true
	case 'y':
		return padded(f.Year%100, 2), true
	case 'm':
		return padded(f.Month, 2), true
	case 'c':
		return padded(f.Month, 1), true
	case 'd':
		return padded(f.Day, 2), true
	case 'e':
		return padded(f.Day, 1), true
	case 'H':
		return padded(f.Hour, 2), true
	case 'k':
		return padded(f.Hour, 1), true
	case 'h', 'I':
		return padded(hour12, 2), true
	case 'l':
		return padded(hour12, 1), true
	case 'i':
		return padded(f.Minute, 2), true
	case 's', 'S':
		return padded(f.Second, 2), true
	case 'f':
		return padded(f.Microsecond, MaxDigits), true
	case 'p':
		return half, true
	case 'r':
		return fmt.Sprintf("%02d:%02d:%02d %s", hour12, f.Minute, f.Second, half), true
	case 'T':
		return fmt.Sprintf("%02d:%02d:%02d", f.Hour, f.Minute, f.Second), true
	case 'M', 'b', 'W', 'a', 'D', 'j', 'w', 'U', 'u', 'V', 'v', 'X', 'x':
		date, ok := Date(f.Year, f.Month, f.Day)
		return dateSpecifier(date, letter), ok
	}
	return string([]byte{letter}), true
}

// weekModes has the mode of WEEK that each specifier counts in.
var weekModes = map[byte]int{'U': 0, 'u': 1, 'V': 2, 'X': 2, 'v': 3, 'x': 3}

func dateSpecifier(t time.Time, letter byte) string {
	switch letter {
	case 'M':
		return t.Month().String()
	case 'b':
		return t.Month().String()[:3]
	case 'W':
		return t.Weekday().String()
	case 'a':
		return t.Weekday().String()[:3]
	case 'D':
		if last := t.Day() % 10; last <= 3 && t.Day()/10 != 1 {
			return padded(t.Day(), 1) + [4]string{"th", "st", "nd", "rd"}[last]
		}
		return padded(t.Day(), 1) + "th"
	case 'j':
		return padded(t.YearDay(), 3)
	case 'w':
		return padded(int(t.Weekday()), 1)
	}
	year, week := Week(t, weekModes[letter])
	if letter == 'X' || letter == 'x' {
		return padded(year, 4)
	}
	return padded(week, 2)
}

// The bits of a mode of WEEK.
const (
	mondayFirst = 1
	// WeekOfItsYear gives the days around New Year to the week that they belong to, so that there is no week 0.
	WeekOfItsYear = 2
	otherRule     = 4
)

// Week numbers the week of a date in one of the eight modes of WEEK.
func Week(t time.Time, mode int) (year, week int) {
	if t.Year() == 0 { // in MySQL it has no leap day, and so has the weeks of 2006
		year, week = Week(t.AddDate(2006, 0, 0), mode)
		return year - 2006, week
	}
	t, year = Midnight(t), t.Year()
	if mode&WeekOfItsYear != 0 && t.Before(firstWeek(year, mode)) {
		year--
	} else if mode&WeekOfItsYear != 0 && !t.Before(firstWeek(year+1, mode)) {
		year++
	}
	return year, int(t.Sub(firstWeek(year, mode))/Day+7) / 7
}

// firstWeek is the day on which week 1 starts: the first week that is whole, or the first with four days in the year.
func firstWeek(year, mode int) time.Time {
	day := 7
	if (mode&mondayFirst != 0) != (mode&otherRule != 0) {
		day = 4
	}
	inside := time.Date(year, time.January, day, 0, 0, 0, 0, time.UTC)
	return inside.AddDate(0, 0, -(int(inside.Weekday())+7-mode&mondayFirst)%7)
}
