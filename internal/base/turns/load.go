package turns

import "runtime"

// overloadPerProcessor is the number of long tasks from which each is slow enough for an operator to be told.
const overloadPerProcessor = 16

// Load describes the long tasks that wait for a turn.
type Load struct {
	Long, Processors int
	Overloaded       bool
	// User has the most of them, which is OfUser.
	User   string
	OfUser int
}

// ReadLoad looks at the queue.
func ReadLoad() Load {
	load, byUser := Load{Processors: runtime.GOMAXPROCS(0)}, map[string]int{}
	waiting.mu.Lock()
	defer waiting.mu.Unlock()
	for key, l := range waiting.lanes.all {
		if key.long {
			load.Long += l.length
			if byUser[key.user] += l.length; byUser[key.user] > load.OfUser {
				load.User, load.OfUser = key.user, byUser[key.user]
			}
		}
	}
	load.Overloaded = load.Long >= overloadPerProcessor*load.Processors
	return load
}
