// Package checker records what clients sent to a cluster and got back, and judges that record against the promises.
//
// It shares no code with the nodes. A run has a database of its own, in which every branch holds one table of Cells
// rows, and every commit puts a token that is used only once into one row. So the log, as the feeds showed it, and the
// writes, as clients sent them, together fix the right answer to every read.
package checker

import (
	"fmt"
	"hash/fnv"
	"time"
)

// Version is the format of a record.
const Version = 3

// Cells is the number of rows on each branch.
const Cells = 32

// RootBranch is the branch that a run starts with and never changes.
const RootBranch = "main"

type (
	// Position is a place in the cluster's log.
	Position uint64
	// Token names one write of a row. Rows start with token 0.
	Token uint32
	// Time counts from the start of the record, on the one clock that all clients share.
	Time = time.Duration
)

// Header is the state that a record starts from.
type Header struct {
	Version  int       `json:"version"`
	Began    time.Time `json:"began"`
	Database string    `json:"database"`
	// At position Start the database has only RootBranch, at commit Root, created at RootIncarnation.
	Start           Position `json:"start"`
	Root            string   `json:"root"`
	RootIncarnation Position `json:"root_incarnation"`
	// MaxStaleness is the highest max_staleness of any node.
	MaxStaleness time.Duration `json:"max_staleness"`
	Voters       []string      `json:"voters"`
	// HasOutages says that the record has every outage, so that refused reads and writes can be judged.
	HasOutages bool `json:"has_outages,omitempty"`
}

// Event is one line of a record. It has one of the fields from Write on.
type Event struct {
	Node string `json:"node"`
	// Call is no later than the request was sent, and Return no earlier than the answer came. A record is in the
	// order of Return.
	Call   Time `json:"call"`
	Return Time `json:"return"`

	Write    *Write    `json:"write,omitempty"`
	Read     *Read     `json:"read,omitempty"`
	Attempt  *Attempt  `json:"attempt,omitempty"`
	Delivery *Delivery `json:"delivery,omitempty"`
	Step     *Step     `json:"step,omitempty"`
	Fault    *Fault    `json:"fault,omitempty"`
	Final    *Final    `json:"final,omitempty"`
	Outage   *Outage   `json:"outage,omitempty"`
	Handover *Handover `json:"handover,omitempty"`
	// Waited is a position for which the command wait has just succeeded.
	Waited Position `json:"waited,omitempty"`
	// Queries counts reads that their client knew to be right, and so did not record one by one.
	Queries int `json:"queries,omitempty"`
}

// Handover is an operator's request, at the event's node, that a voter lead.
type Handover struct {
	Heir    string `json:"heir"`
	Failure string `json:"failure,omitempty"`
}

// Outcome is what a client was told.
type Outcome string

// The outcomes.
const (
	OK      Outcome = "ok"
	Missing Outcome = "missing" // there is no such branch
	Exists  Outcome = "exists"  // the branch is there already
	Refused Outcome = "refused" // nothing happened: a clash, a stale node, no connection
	Unknown Outcome = "unknown" // the write may or may not take effect
	Broken  Outcome = "broken"  // a read failed in a way that no promise allows
)

// Op is a kind of write.
type Op string

// The writes.
const (
	Create Op = "create" // make Branch at Target
	Force  Op = "force"  // make or move Branch to Target
	Reset  Op = "reset"  // move Branch to Target
	Delete Op = "delete" // remove Branch
	Rename Op = "rename" // call Branch NewName
	Commit Op = "commit" // put Token into row Cell of Branch
)

// Write is one attempt to change a branch.
type Write struct {
	Op      Op     `json:"op"`
	Branch  string `json:"branch"`
	Target  string `json:"target,omitempty"`
	NewName string `json:"new_name,omitempty"`
	Cell    int    `json:"cell,omitempty"`
	Token   Token  `json:"token,omitempty"`
	// Base is the position that an explicit transaction read.
	Base Position `json:"base,omitempty"`

	Outcome Outcome `json:"outcome"`
	// Position is where a confirmed write landed, or what it read if it changed nothing. It is 0 if the client could
	// not ask, or if it is that of the session's write before.
	Position Position `json:"position,omitempty"`
	Error    string   `json:"error,omitempty"`
	// Declined marks a refusal that is an answer to the write itself, such as a clash. It needs no excuse.
	Declined bool `json:"declined,omitempty"`
}

// Attempt is a write to another database than the run's. The judge asks only whether it was answered.
type Attempt struct {
	// Failure is empty if the write was confirmed or declined.
	Failure string `json:"failure,omitempty"`
}

// Read is one query for Count rows of Branch from row First on or, without a Branch, for the list of all branches.
type Read struct {
	Branch      string   `json:"branch,omitempty"`
	First       int      `json:"first,omitempty"`
	Count       int      `json:"count,omitempty"`
	Latest      bool     `json:"latest,omitempty"`
	MinPosition Position `json:"min_position,omitempty"`
	// MaxStaleness is the session's own bound, if it chose one.
	MaxStaleness time.Duration `json:"max_staleness,omitempty"`
	// OwnWrite is the position of a write that the same session has just had confirmed.
	OwnWrite Position `json:"own_write,omitempty"`
	// Bare marks a query for nothing but columns, as an application sends it. It learns no Hash.
	Bare bool `json:"bare,omitempty"`
	// Style says how the query was put, for whoever looks into a violation.
	Style string `json:"style,omitempty"`

	Outcome Outcome `json:"outcome"`
	// Position is the one that the query read at. Outside a transaction, an error or a bare query carries none, and
	// has AtMost instead: a position that the same node showed afterwards.
	Position Position `json:"position,omitempty"`
	AtMost   Position `json:"at_most,omitempty"`
	Hash     string   `json:"hash,omitempty"`
	Tokens   []Token  `json:"tokens,omitempty"`
	// Digest is the sum of BranchDigest over a list of branches.
	Digest uint64 `json:"digest,omitempty"`
	// Garbled says what was wrong with a row whose columns did not belong together.
	Garbled string `json:"garbled,omitempty"`
	Error   string `json:"error,omitempty"`
}

// BranchDigest is one branch's share of Read.Digest.
func BranchDigest(name, hash string) uint64 {
	h := fnv.New64a()
	_, _ = h.Write([]byte(name + "\x00" + hash))
	return h.Sum64()
}

// Delivery is one entry that reached a consumer which had everything up to After.
type Delivery struct {
	After    Position `json:"after"`
	Position Position `json:"position"`
	// Changes are those to the run's database.
	Changes []Change `json:"changes,omitempty"`
	// Resync marks an entry that stands for everything between After and Position.
	Resync bool `json:"resync,omitempty"`
	// FromTable marks rows of relaychain_log, which leaves out the entries of other databases.
	FromTable bool `json:"from_table,omitempty"`
}

// Kind is a kind of change, as the log spells it.
type Kind string

// The kinds of change.
const (
	Created Kind = "create"
	Moved   Kind = "move"
	Forced  Kind = "force"
	Deleted Kind = "delete"
)

// Change is what an entry does to one branch. A missing commit is the empty string.
type Change struct {
	Branch      string   `json:"branch"`
	Incarnation Position `json:"incarnation"`
	Kind        Kind     `json:"kind"`
	Old         string   `json:"old,omitempty"`
	New         string   `json:"new,omitempty"`
}

func (c Change) String() string {
	return fmt.Sprintf("%s %s#%d %q -> %q", c.Kind, c.Branch, c.Incarnation, c.Old, c.New)
}

// Step is a check that a client made by itself, in a database that only it writes to.
type Step struct {
	Name      string  `json:"name"`
	Promise   Promise `json:"promise"`
	Violation string  `json:"violation,omitempty"`
}

// Fault is something done to a node on purpose.
type Fault struct {
	Kind string `json:"kind"`
	// DamagesDisk allows the node to fail reads, until a fault that EmptiesDisk. It never allows a wrong answer.
	DamagesDisk bool `json:"damages_disk,omitempty"`
	EmptiesDisk bool `json:"empties_disk,omitempty"`
	// FindsDamage marks the moment when the node said that it must copy its data afresh.
	FindsDamage bool `json:"finds_damage,omitempty"`
	// EndsHistory marks the loss of all voters. The log may then go on past what any feed has shown.
	EndsHistory bool `json:"ends_history,omitempty"`
}

// Final says whether a node reached the end of the log, and served all of it, once every fault was undone.
type Final struct {
	Error string `json:"error,omitempty"`
}
