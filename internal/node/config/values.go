package config

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/relaychain/relaychain/internal/base/duration"
)

// Duration is written as in "90s" or "1h30m", or in whole days as in "7d".
type Duration struct{ time.Duration }

const day = 24 * time.Hour

// MarshalText gives a form that UnmarshalText reads.
func (d Duration) MarshalText() ([]byte, error) {
	if d.Duration >= day && d.Duration%day == 0 {
		return fmt.Appendf(nil, "%dd", d.Duration/day), nil
	}
	return []byte(d.String()), nil
}

// UnmarshalText refuses a negative duration.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := duration.Parse(string(text))
	if err == nil {
		d.Duration = parsed
	}
	return err
}

// Size is written as in "64MiB" or "2GB".
type Size struct{ Bytes int64 }

// MarshalText is exact.
func (s Size) MarshalText() ([]byte, error) {
	n, units := s.Bytes, []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for n != 0 && n%1024 == 0 && len(units) > 1 {
		n, units = n/1024, units[1:]
	}
	return fmt.Appendf(nil, "%d%s", n, units[0]), nil
}

// UnmarshalText refuses a comma, which may mean thousands or decimals.
func (s *Size) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	if err != nil || n > math.MaxInt64/2 || strings.Contains(string(text), ",") {
		return fmt.Errorf(`%q is not a size: write one such as "64MiB" or "2GB"`, text)
	}
	s.Bytes = int64(n)
	return nil
}
