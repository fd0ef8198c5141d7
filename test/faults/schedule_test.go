package faults

import (
	"encoding/json"
	"flag"
	"os"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var repeat = flag.String("repeat",
	"", "the schedule.jsonl of an earlier run, whose faults are struck again in place of random ones")

// blow is one line of a schedule: a fault as it was struck.
type blow struct {
	At     time.Duration `json:"at_ns"`
	Lane   int           `json:"lane"`
	Victim string        `json:"victim"`
	Fault  string        `json:"fault"`
	Length time.Duration `json:"length_ns"`
	// Seed makes the fault's own choices.
	Seed uint64 `json:"seed"`
}

// readSchedule returns the blows of each lane.
func (n *nemesis) readSchedule(path string) map[int][]blow {
	file, err := os.Open(path)
	require.NoError(n.t, err)
	defer file.Close()
	lanes := map[int][]blow{}
	for lines := json.NewDecoder(file); lines.More(); {
		var b blow
		require.NoError(n.t, lines.Decode(&b), path)
		require.NotNil(n.t, n.Node(b.Victim), "this cluster has no %s", b.Victim)
		lanes[b.Lane] = append(lanes[b.Lane], b)
	}
	return lanes
}

// repeat strikes each blow at its time, or as soon as the victim of the one before has recovered.
func (n *nemesis) repeat(blows []blow) {
	for _, b := range blows {
		i := slices.IndexFunc(n.faults, func(f fault) bool { return f.name == b.Fault })
		if n.t.Failed() || !assert.GreaterOrEqual(n.t, i, 0, "this run has no fault %q", b.Fault) {
			return
		}
		time.Sleep(b.At - time.Since(n.began))
		n.supervise()
		n.strike(n.faults[i], b)
	}
}
