package calendar

import (
	"strings"
	"time"
)

// Parts tells what a format of STR_TO_DATE gives.
func Parts(format string) (date, clock, fraction bool) {
	for i := 0; i+1 < len(format); i++ {
		if format[i] == '%' {
			i++
			date = date || strings.IndexByte("MVUXYWabcjmvuxywdDe", format[i]) >= 0
			clock = clock || strings.IndexByte("HISThiklrsf", format[i]) >= 0
			fraction = fraction || format[i] == 'f'
		}
	}
	return date, clock, fraction
}

// scanner gathers what a text says under a format.
type scanner struct {
	cursor
	Fields
	twelveHours, afternoon bool
	yearDay                int
	// The letters are those of the specifiers that gave the week and its year, or 0.
	week, weekYear             int
	weekLetter, weekYearLetter byte
	// weekday counts from 1 for Sunday.
	weekday int
}

// Scan is STR_TO_DATE. Fields that the text does not give are 0, so the result need not be a date.
func Scan(text, format string) (f Fields, truncated, ok bool) {
	s := scanner{cursor: cursor(text)}
	if !s.scan(format) {
		return f, false, false
	}
	if s.twelveHours {
		if s.Hour < 1 || s.Hour > 12 {
			return f, false, false
		}
		s.Hour %= 12
		if s.afternoon {
			s.Hour += 12
		}
	}
	if s.yearDay > 0 {
		s.setDate(time.Date(s.Year, time.January, s.yearDay, 0, 0, 0, 0, time.UTC))
	}
	if s.weekLetter != 0 && s.weekday != 0 && !s.findWeekday() {
		return f, false, false
	}
	s.run(isSpace)
	return s.Fields, s.cursor != "", s.Month <= 12 && s.Day <= 31 && s.Hour < 24 && s.Minute < 60 && s.Second < 60
}

func (s *scanner) setDate(t time.Time) { s.Year, s.Month, s.Day = t.Year(), int(t.Month()), t.Day() }

// findWeekday demands %X with %V, %x with %v, and neither with %U or %u.
func (s *scanner) findWeekday() bool {
	if s.weekYearLetter != map[byte]byte{'V': 'X', 'v': 'x'}[s.weekLetter] {
		return false
	}
	year, mode := s.Year, weekModes[s.weekLetter]
	if s.weekYearLetter != 0 {
		year = s.weekYear
	}
	s.setDate(firstWeek(year, mode).AddDate(0, 0, 7*(s.week-1)+(s.weekday+6-mode&mondayFirst)%7))
	return true
}

// scan lets the text end before the format does.
func (s *scanner) scan(format string) bool {
	for i := 0; i < len(format); i++ {
		s.run(isSpace)
		switch {
		case s.cursor == "":
			return true
		case format[i] == '%' && i+1 < len(format):
			if i++; !s.read(format[i]) {
				return false
			}
		case !isSpace(format[i]) && !s.skip(format[i:i+1]):
			return false
		}
	}
	return true
}

func (s *scanner) digits(field *int, limit int) bool {
	digits := s.take(isDigit, limit)
	*field = number(digits)
	return digits != ""
}

func (s *scanner) read(letter byte) bool {
	switch letter {
	case 'Y', 'y':
		digits := s.take(isDigit, map[byte]int{'Y': 4, 'y': 2}[letter])
		s.Year = number(digits)
		if len(digits) <= 2 {
			s.Year = FullYear(s.Year)
		}
		return digits != ""
	case 'm', 'c':
		return s.digits(&s.Month, 2)
	case 'M', 'b':
		return s.name(&s.Month, 12, letter == 'b', func(n int) string { return time.Month(n).String() })
	case 'd', 'e':
		return s.digits(&s.Day, 2)
	case 'D':
		ok := s.digits(&s.Day, 2)
		s.cursor = s.cursor[min(len("th"), len(s.cursor)):]
		return ok
	case 'j':
		return s.digits(&s.yearDay, 3)
	case 'W', 'a':
		return s.name(&s.weekday, 7, letter == 'a', func(n int) string { return time.Weekday(n - 1).String() })
	case 'w':
		ok := s.digits(&s.weekday, 1)
		s.weekday++
		return ok && s.weekday <= 7
	case 'U', 'u', 'V', 'v':
		s.weekLetter = letter
		return s.digits(&s.week, 2) && s.week <= 53 && (s.week > 0 || weekModes[letter]&WeekOfItsYear == 0)
	case 'X', 'x':
		s.weekYearLetter = letter
		return s.digits(&s.weekYear, 4)
	case '.', '@', '#':
		s.run(map[byte]func(byte) bool{'.': isPunct, '@': isAlpha, '#': isDigit}[letter])
		return true
	}
	return s.readClock(letter)
}

func (s *scanner) readClock(letter byte) bool {
	switch letter {
	case 'h', 'I', 'l':
		s.twelveHours = true
		return s.digits(&s.Hour, 2)
	case 'H', 'k':
		return s.digits(&s.Hour, 2)
	case 'i':
		return s.digits(&s.Minute, 2)
	case 's', 'S':
		return s.digits(&s.Second, 2)
	case 'f':
		digits := s.take(isDigit, MaxDigits)
		s.Microsecond = int(fraction(digits).Microseconds())
		return digits != ""
	case 'p':
		half := strings.ToUpper(s.take(isAlpha, 2))
		s.afternoon = half == "PM"
		return s.twelveHours && (half == "AM" || s.afternoon)
	case 'r':
		return s.scan("%I:%i:%S %p")
	case 'T':
		return s.scan("%H:%i:%S")
	}
	return false
}

// name reads one of the names from 1 to count, or a beginning that only one of them has.
func (s *scanner) name(field *int, count int, short bool, nameOf func(int) string) bool {
	word, matches := s.run(isAlpha), 0
	for n := 1; n <= count; n++ {
		name := nameOf(n)
		if short {
			name = name[:3]
		}
		if len(word) <= len(name) && strings.EqualFold(word, name[:len(word)]) {
			*field = n
			matches++
		}
	}
	return matches == 1
}
