package testbed

import (
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/relaychain/relaychain/internal/model/status"
)

// Generator stands for the benchmark's own process among the roles.
const Generator status.Role = "generator"

// Usage is what the processes of one role took.
type Usage struct {
	Processes int `json:"processes"`
	// Cores is CPU time over wall time, for all of them together.
	Cores float64 `json:"cores"`
	// Private memory is anonymous resident memory at the end, which leaves out the page cache that they share.
	MeanPrivateMB float64 `json:"mean_private_mb"`
	MaxPrivateMB  float64 `json:"max_private_mb"`
	// CPUSeconds is by the name of the node.
	CPUSeconds map[string]float64 `json:"-"`
}

// Meter starts to watch a bed's processes, and returns the function that says what they have used since.
// A process that has ended meanwhile is left out.
func Meter(bed Bed) func() map[status.Role]Usage {
	began, before := time.Now(), sample(bed)
	return func() map[status.Role]Usage {
		usage, seconds := map[status.Role]Usage{}, time.Since(began).Seconds()
		for process, now := range sample(bed) {
			u := usage[process.Role]
			if u.Processes++; u.Processes == 1 {
				u.CPUSeconds = map[string]float64{}
			}
			spent := now.cpuSeconds - before[process].cpuSeconds
			u.CPUSeconds[process.Name] += spent
			u.Cores += spent / seconds
			u.MeanPrivateMB += (now.privateMB - u.MeanPrivateMB) / float64(u.Processes)
			u.MaxPrivateMB = max(u.MaxPrivateMB, now.privateMB)
			usage[process.Role] = u
		}
		return usage
	}
}

type reading struct{ cpuSeconds, privateMB float64 }

func sample(bed Bed) map[Process]reading {
	readings := map[Process]reading{}
	for _, process := range append(bed.Processes(), Process{Role: Generator, PID: os.Getpid()}) {
		proc, err := procfs.NewProc(process.PID)
		if err != nil {
			continue
		}
		stat, statErr := proc.Stat()
		if memory, err := proc.NewStatus(); err == nil && statErr == nil {
			readings[process] = reading{stat.CPUTime(), float64(memory.RssAnon) / 1e6}
		}
	}
	return readings
}
