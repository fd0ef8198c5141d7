// Package cmdline reads the arguments of a procedure or a table function, which are those of a command line.
package cmdline

import (
	"io"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/spf13/pflag"
)

// Line is the arguments of one call, and the flags that have been declared for it.
type Line struct {
	*pflag.FlagSet
	// Words are the arguments as they were given.
	Words []string
}

// New returns a line without flags. The name is for errors.
func New(name string, words []string) Line {
	flags := pflag.NewFlagSet(name, pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	return Line{flags, words}
}

// Read reads the flags that were declared, and returns between least and most other arguments.
func (l Line) Read(least, most int, usage string) ([]string, error) {
	if err := l.Parse(l.Words); err != nil {
		return nil, l.Misuse(err.Error(), usage)
	}
	if l.NArg() < least || l.NArg() > most {
		return nil, l.Misuse("wrong number of arguments", usage)
	}
	return l.Args(), nil
}

// Misuse is the error for arguments that make no sense.
func (l Line) Misuse(problem, usage string) error {
	return mysql.NewSQLError(mysql.ERWrongArguments, mysql.SSUnknownSQLState, "%s; usage: %s(%s)", problem,
		l.Name(), usage)
}

// ParseTime reads an argument that is a date, with or without a time of day.
func ParseTime(text string) (time.Time, bool) {
	for _, layout := range []string{time.DateTime, time.DateOnly, time.RFC3339, "2006-01-02T15:04:05"} {
		if when, err := time.Parse(layout, text); err == nil {
			return when, true
		}
	}
	return time.Time{}, false
}
