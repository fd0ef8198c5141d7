package status

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Archive is the past that a relay with the setting history has.
type Archive struct {
	// After is the position after which its log begins, and Since the time of that entry, if it is known.
	After reflog.Position `json:"after"`
	Since time.Time       `json:"since,omitzero"`
	// Skipped are the latest stretches, at most MaxSkipped, that it lacks.
	Skipped []Skip `json:"skipped,omitempty"`
	// Unbroken is the position after which it has every entry.
	Unbroken reflog.Position `json:"unbroken"`
}

// MaxSkipped bounds Archive.Skipped.
const MaxSkipped = 16

// Skip says that a log goes from one position straight to another.
type Skip struct {
	From reflog.Position `json:"from"`
	To   reflog.Position `json:"to"`
	// DataOnly says that the entries between the two are there, but not all the commits that they name.
	DataOnly bool `json:"data_only,omitempty"`
}
