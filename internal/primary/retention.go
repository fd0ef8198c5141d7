package primary

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// The group keeps the most history that any voter's file asks for. The leader puts the voters' settings in the log as
// soon as some node would keep less, so that they count whichever node leads later.

// Retention returns the settings that say how much of the log is kept.
func (s Settings) Retention() decision.Retention {
	return decision.Retention{Hold: s.Hold, MinHistory: s.MinHistory, MaxLogBytes: s.MaxLogBytes}
}

// census is what a leader knows of the voters' files.
type census struct {
	// files has the voters that are in touch, the leader among them.
	files map[string]decision.Retention
	// complete says that every voter has had time to speak.
	complete bool
}

func (l *leadership) census(t *term) census {
	c := census{files: map[string]decision.Retention{l.name: l.settings.Load().Retention()}, complete: true}
	for _, name := range t.others() {
		if heard, ok := t.voters[name]; ok && time.Since(heard.at) < protocol.Silence && heard.Retention != nil {
			c.files[name] = *heard.Retention
		} else {
			c.complete = c.complete && time.Since(t.began) >= protocol.Silence
		}
	}
	return c
}

// inEpoch gives the files under the names that the log has for them. A node that was rebuilt for a restore may have the
// name of a lost voter and a new file, which must not pass for an operator's edit.
func (c census) inEpoch(epoch uint64) map[string]decision.Retention {
	files := map[string]decision.Retention{}
	for name, file := range c.files {
		files[fmt.Sprintf("%s@%d", name, epoch)] = file
	}
	return files
}

// limits says how much of the log is kept.
func (l *leadership) limits(c census) roster.Limits {
	kept := l.seat.decided().Kept(c.files)
	return roster.Limits{Hold: kept.Hold, MinHistory: kept.MinHistory, MaxBytes: kept.MaxLogBytes}
}

// roomyHistory is the most that a voter asks to keep while there is room, or less if a node that is in touch has none.
// It is no promise, so the log does not record it.
func (l *leadership) roomyHistory() (longest time.Duration) {
	own := l.ownStatus()
	err := l.leading(func(t *term) {
		t.voters[l.name] = voterStatus{Node: own, at: time.Now()}
		followers, _ := t.tracker.Describe(t.roster, l.limits(l.census(t)), t.now)
		var tight, urgent bool
		for _, node := range append(t.describeVoters(), followers...) {
			if node.Tight && node.Age < protocol.Silence {
				tight = true
				urgent = urgent || slices.ContainsFunc(node.Problems, func(p status.Problem) bool { return p.Kind == status.Disk })
			}
			if node.Role == status.Primary {
				longest = max(longest, node.RoomyHistory)
			}
		}
		if wasShortened := t.roster.Rules.Floor > 0 && ageOfLog(t.roster) < longest-day/2; wasShortened && !t.shortening.begun {
			t.shortening = shortening{at: t.now, left: longest, begun: true} // the last leader may have just done that
		}
		if tight {
			longest = t.shortening.limit(min(longest, ageOfLog(t.roster)), urgent, t.now)
		}
	})
	if err != nil {
		return math.MaxInt64
	}
	return longest
}

func ageOfLog(r *roster.Roster) time.Duration {
	if len(r.Samples) == 0 {
		return 0
	}
	return r.Uptime - r.Samples[0].Uptime
}

const day = 24 * time.Hour

// shortening gives up history a day at a time, since nothing brings it back.
type shortening struct {
	// The last step was at that time, if there was one, and left so much.
	at, left time.Duration
	begun    bool
}

// limit is for while a disk is tight. Between two steps it leaves time for a collection, which a disk that is nearly full
// brings forward.
func (s *shortening) limit(kept time.Duration, urgent bool, now time.Duration) time.Duration {
	pause := 15 * time.Minute
	if urgent {
		pause = time.Minute
	}
	if !s.begun || now-s.at >= pause {
		*s = shortening{at: now, left: max(0, kept-day), begun: true}
	}
	return s.left
}

// untilComplete keeps the floor where it is while a voter that has yet to speak may ask for more.
func (c census) untilComplete(limits roster.Limits) roster.Limits {
	if !c.complete {
		limits.MinHistory, limits.MaxBytes = math.MaxInt64, 0
	}
	return limits
}

// keepDecisions makes the decisions that nobody asks for: it records retention, waivers, and that replicas have joined by
// tokens that the log does not list, and moves into the log what an earlier release kept in the notes.
func (l *leadership) keepDecisions(ctx context.Context) {
	l.noteUnconfirmed()
	defer l.saveDoubt()
	for parallel.Sleep(ctx, checkInterval) {
		l.saveDoubt()
		var edit decision.Edit
		var due, limitIsDue bool
		self := l.ownStatus()
		_ = l.leading(func(t *term) {
			c, decided := l.census(t), l.seat.decided()
			if !t.current || !c.complete {
				return
			}
			files := c.inEpoch(t.Group.Epoch)
			if !decided.Knows(files) && (decided.HasRetention() || l.someNodeWouldKeepLess(t, c)) {
				edit.Retention = files
			}
			edit.Joined = !decided.AdmitsReplicas() &&
				slices.ContainsFunc(t.roster.Members, func(m roster.Member) bool { return status.Transient(m.Name) })
			edit.Waivers = t.dueWaivers(decided, l.store)
			due = edit.Retention != nil || edit.Joined || len(edit.Waivers) > 0 || decided.AwaitsLog()
			// A lower limit waits until each replica that has the higher one has a waiver, or is stale.
			limitIsDue = !due && decided.AdmitsReplicas() && t.tracker.UsualLimit == self.StalenessLimit &&
				!l.mayHaveUnknownReplicas(t, self)
		})
		if err := errors.Join(l.recordLateness(ctx), l.recordClockDoubt(ctx)); err != nil {
			l.seat.complain("cannot record the doubt of its clock yet", err)
		}
		if limitIsDue {
			if err := l.writer.recordLimit(ctx, self.StalenessLimit); err != nil {
				l.seat.complain("cannot record the limit on staleness yet", err)
			}
		}
		if !due {
			continue
		}
		if err := l.writer.decide(ctx, reflog.Author{}, edit); err != nil {
			l.seat.complain("cannot record the cluster's decisions yet", err)
		}
	}
}

// someNodeWouldKeepLess counts followers, which may be promoted, and a new node on which a backup may be restored.
func (l *leadership) someNodeWouldKeepLess(t *term, c census) bool {
	kept := l.seat.decided().Kept(c.files)
	all := slices.Collect(maps.Values(c.files))
	if l.opts.DefaultRetention != nil {
		all = append(all, *l.opts.DefaultRetention)
	}
	followers, _ := t.tracker.Describe(t.roster, l.limits(c), t.now)
	for _, follower := range followers {
		if follower.Retention != nil {
			all = append(all, *follower.Retention)
		}
	}
	return slices.ContainsFunc(all, func(r decision.Retention) bool { return !r.Covers(kept) })
}

// retentionProblems names the voters whose files ask for less than is kept.
func (l *leadership) retentionProblems(c census) (problems []status.Problem) {
	kept := l.seat.decided().Kept(c.files)
	for _, name := range slices.Sorted(maps.Keys(c.files)) {
		if file := c.files[name]; file != kept {
			problems = append(problems, status.Problem{Kind: status.Retention, About: name, Detail: fmt.Sprintf(
				"%s has %s, but the cluster keeps %s, which another primary has or had; give all primaries the same. "+
					"To keep less, change the setting in all their files", name, file.Unlike(kept), kept.Unlike(file))})
		}
	}
	return problems
}
