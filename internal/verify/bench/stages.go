package bench

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

// Stages says where the time of some transactions went. Each stage is a mean in milliseconds, and begins where the one
// before it ends, so that they add up to the lag.
type Stages struct {
	Of      string  `json:"of"`
	Samples int     `json:"samples"`
	Rows    float64 `json:"rows"`
	// Late is the wait for the generator, for one of its connections and for the move to the branch.
	Late       float64 `json:"late_ms"`
	Statements float64 `json:"statements_ms"`
	Commit     float64 `json:"commit_ms"`
	// These end when half of the replicas, nine tenths and all have given the rows.
	Half       float64 `json:"half_ms"`
	NineTenths float64 `json:"nine_tenths_ms"`
	Last       float64 `json:"last_ms"`
}

// stagesOf returns the stages of the tenth of the passages around the median lag, and of the slowest hundredth.
func stagesOf(passages []*drive.Passage) []Stages {
	if len(passages) == 0 {
		return nil
	}
	byLag := slices.SortedFunc(slices.Values(passages), func(a, b *drive.Passage) int { return cmp.Compare(a.Lag(), b.Lag()) })
	count := len(byLag)
	return []Stages{
		meanStages("typical", byLag[count*45/100:count*55/100+1]),
		meanStages("slowest 1%", byLag[count*99/100:]),
	}
}

func meanStages(of string, passages []*drive.Passage) Stages {
	s := Stages{Of: of, Samples: len(passages)}
	add := func(mean *float64, d time.Duration) { *mean += d.Seconds() * 1000 / float64(len(passages)) }
	for _, p := range passages {
		s.Rows += float64(p.Rows) / float64(len(passages))
		add(&s.Late, p.Late)
		add(&s.Statements, p.Writing)
		add(&s.Commit, p.Confirmed-p.Late)
		if read := slices.Sorted(slices.Values(p.ReadAt)); len(read) > 0 {
			half, nineTenths := read[(len(read)-1)/2], read[(len(read)*9-1)/10]
			add(&s.Half, half-p.Confirmed)
			add(&s.NineTenths, nineTenths-half)
			add(&s.Last, p.Readable-nineTenths)
		}
	}
	return s
}

func (r *Result) printStages(w io.Writer) {
	if len(r.Stages) > 0 {
		fmt.Fprintln(w, "\nwhere the time goes, ms\tlate\tstatements\tcommit\tto half\tto 90%\tto the last\trows\tsamples")
	}
	for _, s := range r.Stages {
		fmt.Fprintf(w, "%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%d\n",
			s.Of, s.Late, s.Statements, s.Commit, s.Half, s.NineTenths, s.Last, s.Rows, s.Samples)
	}
}

// traced is one line of the file of --trace. Its durations are in nanoseconds, as in a drive.Passage.
type traced struct {
	Position  uint64                   `json:"position"`
	Branch    string                   `json:"branch"`
	Rows      int64                    `json:"rows"`
	Bytes     int64                    `json:"bytes"`
	Committed time.Time                `json:"committed"`
	Late      time.Duration            `json:"late"`
	Writing   time.Duration            `json:"writing"`
	Confirmed time.Duration            `json:"confirmed"`
	AllRead   time.Duration            `json:"all_read"`
	ReadAt    map[string]time.Duration `json:"read_at"`
}

func (t *trial) writeTrace(passages []*drive.Passage) error {
	if t.Trace == "" {
		return nil
	}
	var lines bytes.Buffer
	for _, p := range passages {
		line := traced{p.Position, p.Branch, p.Rows, p.News, p.Committed, p.Late, p.Writing, p.Confirmed, p.AllRead, nil}
		line.ReadAt = map[string]time.Duration{}
		for replica, at := range p.ReadAt {
			line.ReadAt[t.target.Replicas[replica].Name] = at
		}
		if err := json.NewEncoder(&lines).Encode(line); err != nil {
			return err
		}
	}
	return atomicfile.Write(t.Trace, lines.Bytes(), 0o644)
}
