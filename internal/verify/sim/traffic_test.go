package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// traffic counts what some nodes send and receive, by its purpose. The name "voter" stands for all of them.
type traffic struct {
	byNode map[string]map[string]volume
	listed map[*wire]bool
}

type volume struct{ messages, bytes int }

func newTraffic(w *world, names ...string) traffic {
	t := traffic{byNode: map[string]map[string]volume{}, listed: map[*wire]bool{}}
	for _, name := range names {
		t.byNode[name] = map[string]volume{}
	}
	for _, n := range w.nodes {
		for _, l := range n.wires {
			t.listed[l] = true
		}
	}
	return t
}

func (t traffic) add(s *socket, frame []byte) {
	for _, name := range []string{s.wire.from, s.wire.to} {
		if strings.HasPrefix(name, "voter") {
			name = "voter"
		}
		if counts := t.byNode[name]; counts != nil && frame != nil {
			purpose := t.purposeOf(s, frame)
			counts[purpose] = volume{counts[purpose].messages + 1, counts[purpose].bytes + len(frame)}
		}
	}
}

// purposeOf counts offers, probes and receipts as pings, or as discovery on a link that the follower found by itself.
func (t traffic) purposeOf(s *socket, frame []byte) string {
	switch {
	case s.serves("join"):
		return "joins"
	case !s.serves("follow"):
		return "other"
	case s.entryIn(frame) != 0:
		return "entries"
	}
	m, _ := peer.Decode[protocol.Up](frame[frameHeader:]) // a Proof has an Ask too, and an Offer has neither field
	switch {
	case len(m.Reports) > 0:
		return "reports"
	case m.Ask != nil:
		return "proofs"
	case t.listed[s.wire]:
		return "pings"
	}
	return "discovery"
}

func (t traffic) perSecond(took time.Duration) string {
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(t.byNode)) {
		parts := []string{fmt.Sprintf("%-8s", name)}
		for _, purpose := range slices.Sorted(maps.Keys(t.byNode[name])) {
			v := t.byNode[name][purpose]
			parts = append(parts, fmt.Sprintf("%s %.0f/s %.1f kB/s",
				purpose, float64(v.messages)/took.Seconds(), float64(v.bytes)/1000/took.Seconds()))
		}
		lines = append(lines, strings.Join(parts, " | "))
	}
	return strings.Join(lines, "\n")
}
