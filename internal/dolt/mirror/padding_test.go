package mirror_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
)

// awaitRound returns once the mirror has been found equal to its source after the call.
func (v *voter) awaitRound() {
	v.t.Helper()
	now := time.Now()
	require.Eventually(v.t, func() bool { return v.Statuses()[0].Synced.After(now) }, 30*time.Second, time.Millisecond)
}

func TestAnUpgradeOfDoltAndItsRestartsLeaveNoGap(t *testing.T) {
	d, v := &fakeDolt{dolttest.NewFake(t), t}, newGroup(t).start(t.TempDir(), nil)
	v.insist(d.URL(), true)
	var want []string
	for _, event := range []func(){func() {}, d.Pad, d.Restart, d.Restart} {
		event()
		v.awaitRound()
		d.flicker()
		want = append(want, "create topic", "delete topic")
		v.awaitLog(want...)
	}
}

func TestAMirrorDownloadsLittleOfThePadding(t *testing.T) {
	d, v := followFakeDolt(t)
	d.flicker()
	v.awaitLog("create topic", "delete topic")
	v.awaitRound()
	require.Less(t, d.Downloaded.Load(), int64(512<<10))
}

func TestHalfARecordIsWaitedFor(t *testing.T) {
	d, v := followFakeDolt(t)
	d.flicker()
	want := []string{"create topic", "delete topic"}
	v.awaitLog(want...)
	record := journal.Record{Payload: []byte(noise(0, 300))}.Append(nil)
	for _, written := range []int{3, 4, 30, len(record) - 1} {
		before := d.Backup().Journal
		d.Edit(func(k *disk) { k.Journal = slices.Concat(before, record[:written]) })
		v.awaitRound()
		d.Edit(func(k *disk) { k.Journal = slices.Concat(before, record) })
		d.flicker()
		want = append(want, "create topic", "delete topic")
		v.awaitLog(want...)
	}
}

// Zeros that are not at the end must not make a mirror seem current, nor lead it back to the root before them.
func TestZerosAmongTheRecordsAreDamage(t *testing.T) {
	for _, zeros := range []int{4, 1 << 20} {
		t.Run(fmt.Sprint(zeros), func(t *testing.T) {
			d, v := followFakeDolt(t)
			v.during(d, func() {
				d.Edit(func(k *disk) { k.Journal = append(k.Journal, make([]byte, zeros)...) })
				d.Set(targets{topic: d.Main})
			})
			v.awaitLog("create topic, gap")
			next := v.start(t.TempDir(), nil)
			next.await(mirror.Following, "")
			require.False(t, next.Statuses()[0].Exact)
			v.awaitLog("create topic, gap")
		})
	}
}
