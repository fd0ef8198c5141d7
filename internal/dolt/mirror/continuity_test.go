package mirror_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// absences are the ways in which a mirror can miss a restart of its source. Each reports whether the mirror paused.
var absences = map[string]func(s *story, changes func()) bool{
	"an election": (*story).pauses,
	"a proxy's errors": func(s *story, changes func()) bool {
		s.voter.during(s.dolt, changes)
		return s.voter.pausesOrLeaves(s.refs)
	},
	"a restart between two polls": func(s *story, changes func()) bool {
		return s.pausesWhileWatching(func() { changes(); s.dolt.Restart() })
	},
}

func TestACollectionHidesNoRestoreFromAMirrorThatWasAway(t *testing.T) {
	// Each takes a backup and goes on, and returns what happens to the source before it collects.
	for what, lose := range map[string]func(s *story) func(){
		"a new branch": func(s *story) func() {
			backup := s.dolt.Backup()
			s.change(topic, s.dolt.NewCommit("lost"))
			return func() { s.dolt.Restore(backup) }
		},
		"a branch from before one that is made again": func(s *story) func() {
			backup := s.dolt.Backup()
			s.change(topic, s.dolt.NewCommit("lost"))
			s.change(draft, s.dolt.Main)
			return func() { s.dolt.Restore(backup); s.dolt.Write(targets{draft: s.dolt.Main}, s.pushes) }
		},
		"a commit, with another in its place": func(s *story) func() {
			backup := s.dolt.Backup()
			s.change(mainRef, s.dolt.NewCommit("lost"))
			return func() { s.dolt.Restore(backup); s.dolt.Write(targets{mainRef: s.dolt.NewCommit("next")}, s.pushes) }
		},
		"the delete of a branch that then gets a commit": func(s *story) func() {
			s.change(topic, s.dolt.Main)
			backup := s.dolt.Backup()
			s.change(topic, chunk.Addr{})
			return func() { s.dolt.Restore(backup); s.dolt.Write(targets{topic: s.dolt.NewCommit("next")}, s.pushes) }
		},
		"what a clone lacks, if the cursor knows of no original": func(s *story) func() {
			s.change(topic, s.dolt.NewCommit("work"))
			s.change(mainRef, s.dolt.NewCommit("the latest change"))
			return func() { s.dolt.rebuild(targets{mainRef: s.refs[mainRef]}) }
		},
	} {
		for how, away := range absences {
			for source, pushes := range map[string]bool{"with a journal": false, "of pushes alone": true} {
				t.Run(strings.Join([]string{what, how, source}, "/"), func(t *testing.T) {
					t.Parallel()
					s := newStory(t, pushes)
					restore := lose(s)
					require.True(t, away(s, func() { restore(); s.dolt.Collect() }))
					s.voter.await(mirror.Paused, "collected while the mirror was not connected")
				})
			}
		}
	}
}

// A restore inside a running server drops the database, creates it anew, and then fills it. It ends no connection.
func TestACollectionHidesNoRestoreOfWhichTheMirrorSawAStep(t *testing.T) {
	for failure, step := range map[string]func(d *fakeDolt){
		"database not found": func(d *fakeDolt) { d.Dropped.Store(true); d.Restore(disk{}) },
		"has no branches":    func(d *fakeDolt) { d.rebuild(targets{firstCommit: d.Main}) },
		"shares no history":  func(d *fakeDolt) { d.rebuild(targets{mainRef: dolttest.Commit(t, d.Chunks, "anew")}) },
	} {
		t.Run(failure, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, false)
			backup := s.dolt.Backup()
			s.change(topic, s.dolt.NewCommit("lost"))
			s.voter.betweenRequests(s.dolt, func() { step(s.dolt) })
			s.voter.await(mirror.Failing, failure)
			s.dolt.withRequestsHeld(func() {
				s.dolt.Restore(backup)
				s.dolt.Collect()
				s.dolt.Dropped.Store(false)
			})
			require.True(t, s.voter.pausesOrLeaves(s.refs))
		})
	}
}

func TestACollectionHidesNoRestoreBetweenTwoPolls(t *testing.T) {
	for how, restore := range map[string]func(*fakeDolt, disk){
		"in the running server":             (*fakeDolt).Restore,
		"on a second server behind a proxy": (*fakeDolt).SwitchTo,
	} {
		for source, pushes := range map[string]bool{"with a journal": false, "of pushes alone": true} {
			t.Run(how+"/"+source, func(t *testing.T) {
				t.Parallel()
				s := newStory(t, pushes)
				backup := s.dolt.Backup()
				s.change(topic, s.dolt.NewCommit("lost"))
				require.True(t, s.pausesWhileWatching(func() { restore(s.dolt, backup); s.dolt.Collect() }))
			})
		}
	}
}

// Meanwhile the witness changes streams, and the round after the entry takes what was read before it.
func TestAMirrorThatWaitsForItsClusterTellsARestoreFromADelete(t *testing.T) {
	for what, restores := range map[string]bool{"a restore": true, "a delete": false} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, false)
			backup := s.dolt.Backup()
			s.change(topic, s.dolt.NewCommit("work"))
			s.voter.awaitRound()
			var held atomic.Bool
			s.voter.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
				if held.Swap(true) {
					return nil
				}
				s.dolt.awaitStreams(1)
				if restores {
					s.dolt.Restore(backup)
				} else {
					s.dolt.Set(targets{topic: {}})
				}
				s.dolt.Collect()
				s.dolt.awaitStreams(2)
				return nil
			}})
			s.dolt.Set(targets{draft: s.dolt.Main})
			require.Eventually(t, func() bool {
				return s.voter.Statuses()[0].State == mirror.Paused || refsOf(t, s.voter)[topic].IsZero()
			}, 30*time.Second, time.Millisecond)
			require.Equal(t, restores, !refsOf(t, s.voter)[topic].IsZero())
		})
	}
}

// awaitStreams waits until so many more have been opened, or for as long as that may take.
func (d *fakeDolt) awaitStreams(count int64) {
	ctx, done := context.WithTimeout(d.t.Context(), 5*time.Second)
	defer done()
	var opened atomic.Int64
	d.BeforeAnswer.Store(new(func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/StreamDownloadLocations") && opened.Add(1) == count {
			done()
		}
	}))
	<-ctx.Done()
}

func TestNewWorkIsFollowedThroughACollectionThatTheMirrorMissed(t *testing.T) {
	for how, away := range absences {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, false)
			work := s.dolt.NewCommit("work")
			s.change(mainRef, work)
			require.False(t, away(s, func() {
				s.dolt.Set(targets{mainRef: dolttest.Commit(t, s.dolt.Chunks, "more", work), topic: work})
				s.dolt.Collect()
			}))
		})
	}
}

func TestARoundThatFailsOnASoundConnectionMakesNoCollectionSuspect(t *testing.T) {
	for why, fail := range map[string]func(s *story, collect func()){
		"the cluster is unavailable": func(s *story, collect func()) {
			var failed atomic.Bool
			s.voter.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
				if failed.Swap(true) {
					return nil
				}
				collect()
				return repo.ErrUnavailable
			}})
			s.dolt.Set(targets{topic: {}})
		},
		"the collection holds up a poll": func(s *story, collect func()) {
			var held atomic.Bool
			s.dolt.BeforeAnswer.Store(new(func(r *http.Request) {
				if r.Method == http.MethodGet && !held.Swap(true) {
					<-r.Context().Done()
					s.dolt.Set(targets{topic: {}})
					collect()
				}
			}))
		},
	} {
		t.Run(why, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, false)
			s.change(topic, s.dolt.NewCommit("work"))
			s.voter.awaitRound()
			fail(s, s.dolt.Collect)
			require.False(t, s.voter.pausesOrLeaves(s.refs))
		})
	}
}

func TestTheDeleteOfAMergedBranchIsFollowedThroughACollectionThatTheMirrorMissed(t *testing.T) {
	for how, away := range absences {
		for what, isMerged := range map[string]bool{"merged": true, "unmerged": false} {
			t.Run(how+"/"+what, func(t *testing.T) {
				t.Parallel()
				s := newStory(t, false)
				work, base := s.dolt.NewCommit("work"), s.dolt.Main
				if s.change(topic, work); isMerged {
					base = work
				}
				require.Equal(t, !isMerged, away(s, func() {
					s.dolt.Set(targets{mainRef: dolttest.Commit(t, s.dolt.Chunks, "more", base), topic: {}})
					s.dolt.Collect()
				}))
			})
		}
	}
}
