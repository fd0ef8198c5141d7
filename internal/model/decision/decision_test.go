package decision

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/reflog/reflogtest"
)

func drawEdit(t *rapid.T) Edit {
	name := rapid.SampledFrom([]string{"a", "a b", "a/b", "a%2Fb", "A", strings.Repeat("é", 128)}).Draw(t, "name")
	source := rapid.SampledFrom([]string{"", "x", "\x00/\xff", strings.Repeat("%", 4096)}).Draw(t, "source")
	hours := func() time.Duration { return time.Duration(rapid.IntRange(0, 2).Draw(t, "hours")) * time.Hour }
	return rapid.SampledFrom([]Edit{
		{Forget: name}, {Readmit: name}, {Mirror: &MirrorEdit{[]byte(name), []byte(source)}},
		{Bound: &BoundEdit{[]byte(name), hours()}}, {Outage: &OutageEdit{[]byte(name), int64(hours())}},
		{Forget: Sweep("web.*", 7)}, {EndTokens: []string{name}},
		{AddToken: &Token{ID: name, Expires: time.Unix(1e9, 0).UTC(), Maker: "ann/x"}},
		{Retention: map[string]Retention{name: {Hold: hours(), MinHistory: hours(), MaxLogBytes: int64(hours())}}},
	}).Draw(t, "edit")
}

func TestARecordComesBackFromItsRefs(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		var record Record
		refs := reflogtest.Refs{}
		for range 20 {
			next, err := record.With(drawEdit(t))
			if err != nil {
				require.ErrorIs(t, err, ErrRefused)
				continue
			}
			p, err := next.Propose(refs, *Blank(chunk.Addr{1}))
			if err != nil {
				require.ErrorIs(t, err, reflog.ErrNoChange)
				require.Equal(t, record.facts(), next.facts())
				continue
			}
			entry, err := reflog.Next(reflog.Head{}, refs, p, time.Time{})
			require.NoError(t, err)
			refs.Apply(entry.Changes)
			record, err = Read(refs)
			require.NoError(t, err)
			require.Equal(t, next.facts(), record.facts())
			require.Equal(t, next.Mirrors, record.Mirrors)
			require.Equal(t, next.Bounds, record.Bounds)
			require.IsIncreasing(t, record.Forgotten)
		}
	})
}

func TestOnlyAnEditShortensRetention(t *testing.T) {
	t.Parallel()
	var record Record
	type files = map[string]Retention
	kept := func(inTouch files) Retention {
		var err error
		record, err = record.With(Edit{Retention: inTouch})
		require.NoError(t, err)
		require.True(t, record.Knows(inTouch))
		return record.Kept(inTouch)
	}
	short, long := Retention{Hold: 1, MinHistory: 1, MaxLogBytes: 5}, Retention{Hold: 9, MinHistory: 9}
	require.Equal(t, long, kept(files{"a": long, "b": short, "c": short}))
	require.Equal(t, long, kept(files{"b": short, "c": short}), "an election")
	require.Equal(t, long, kept(files{"heir": short}), "a promotion")
	short.Hold = 2
	require.Equal(t, Retention{Hold: 2, MinHistory: 9}, kept(files{"heir": short}), "only what was edited")
	short.MinHistory, short.MaxLogBytes = 0, 4
	require.Equal(t, short, kept(files{"heir": short}))
	require.Len(t, record.asked, 1)
}

func TestASwapNeedsTheSourceThatItExpects(t *testing.T) {
	swap := func(old, source string) Edit {
		return Edit{Swap: &MirrorSwap{MirrorEdit{[]byte("atlas"), []byte(source)}, []byte(old)}}
	}
	r, err := Record{}.With(swap("", "first"))
	require.NoError(t, err)
	for _, old := range []string{"", "other"} {
		_, err = r.With(swap(old, "second"))
		require.ErrorIs(t, err, ErrMirrorChanged)
	}
	r, err = r.With(swap("first", "second"))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"atlas": "second"}, r.Mirrors)
}
