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

// MinHistory is for how long the log is kept whatever the disks say. It is written as a Duration, or as "auto", which is
// sureHistory, and roomyHistory while there is room.
type MinHistory struct {
	time.Duration
	// named tells a sureHistory that was written as a duration from that of "auto".
	named bool
}

const (
	auto         = "auto"
	sureHistory  = day
	roomyHistory = 7 * day
)

func (h MinHistory) isAuto() bool { return h == MinHistory{Duration: sureHistory} }

// WithRoom is for how long the log is kept while no disk is tight. It is zero if that is no longer.
func (h MinHistory) WithRoom() time.Duration {
	if h.isAuto() {
		return roomyHistory
	}
	return 0
}

// MarshalText gives a form that UnmarshalText reads.
func (h MinHistory) MarshalText() ([]byte, error) {
	if h.isAuto() {
		return []byte(auto), nil
	}
	return Duration{h.Duration}.MarshalText()
}

// UnmarshalText refuses a negative duration.
func (h *MinHistory) UnmarshalText(text []byte) error {
	span, isAuto, err := parseDurationOr(auto, text)
	if isAuto {
		*h = MinHistory{Duration: sureHistory}
	} else if err == nil {
		*h = MinHistory{Duration: span, named: span == sureHistory}
	}
	return err
}

func parseDurationOr(word string, text []byte) (span time.Duration, isWord bool, err error) {
	if strings.EqualFold(strings.TrimSpace(string(text)), word) {
		return 0, true, nil
	}
	if span, err = duration.Parse(string(text)); err != nil {
		err = fmt.Errorf("%w, or %q", err, word)
	}
	return span, false, err
}

// History is for how long a relay keeps the log below the floor. It is written as a Duration, or as "forever".
//
// A relay that has one is an archive: any moment within it can be read, backed up and gone back to. It is off by
// default because the disk then keeps all that was written, even what was deleted on purpose. Turn it on for one or two
// relays that have room, when a mistake may go unnoticed for longer than min_history. See journal/archives.md.
type History struct {
	Span    time.Duration
	Forever bool
}

const forever = "forever"

// IsOff reports whether the node prunes up to the floor.
func (h History) IsOff() bool { return h == History{} }

// MarshalText gives a form that UnmarshalText reads.
func (h History) MarshalText() ([]byte, error) {
	if h.Forever {
		return []byte(forever), nil
	}
	return Duration{h.Span}.MarshalText()
}

// UnmarshalText refuses a negative duration.
func (h *History) UnmarshalText(text []byte) error {
	span, isForever, err := parseDurationOr(forever, text)
	if err == nil {
		*h = History{Span: span, Forever: isForever}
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
