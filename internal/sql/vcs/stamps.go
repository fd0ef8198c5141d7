package vcs

import (
	"context"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// A publication stands for all that its source did since the last one, so like a squash it must give merges the origins
// of its columns. But it may share no ancestor with its source, and must not name it. So its notes have a stamp: a hash of
// the source's nearest landmark, which leads nowhere, and by which that landmark is found again: see parting.

const (
	stampPrefix = "Source stamp: "
	// maxSinceStamp bounds the landmarks behind which a source's own stamp is sought.
	maxSinceStamp = 64
)

// stampOf is the same after the landmark has got another message.
func stampOf(landmark *commit.Commit) string {
	_, noted := splitMessage(landmark)
	hashed := slices.Concat([]byte(stampPrefix), landmark.Root[:], []byte{byte(landmark.Notes.Revert)})
	for _, parent := range landmark.Parents {
		hashed = append(hashed, parent[:]...)
	}
	return stampPrefix + serial.Format{}.Hash(append(hashed, noted...)).String()
}

// oldStampOf is the one that earlier releases have stored.
func oldStampOf(landmark *commit.Commit) string {
	return stampPrefix + serial.Format{}.Hash(append([]byte(stampPrefix), landmark.Addr[:]...)).String()
}

func lastLine(text string) string { return text[strings.LastIndexByte(text, '\n')+1:] }

// stampIn gives "" for a commit that has none. Before notes were vouched for, a publication that knew its origins was a
// marked landmark with the stamp as its last line.
func stampIn(c *commit.Commit) string {
	_, noted := splitMessage(c)
	if isUnvouched(c) && c.Mark == serial.Own {
		noted = c.Message
	}
	if line := lastLine(noted); strings.HasPrefix(line, stampPrefix) {
		return line
	}
	return ""
}

// soundsLikePublication is true of all that have a stamp, and of those of earlier releases that may lack one.
func soundsLikePublication(c *commit.Commit) bool {
	if !isUnvouched(c) {
		return stampIn(c) != ""
	}
	title, _, _ := strings.Cut(c.Message, "\n")
	return strings.HasPrefix(lastLine(c.Message), stampPrefix) || c.Mark == serial.Own && title == publicationMessage
}

// stampFor takes the source of a publication. One that has only changed rows since it got a publication itself, as that of a
// rollback has, hands on the stamp of that.
func (m merging) stampFor(ctx context.Context, source *commit.Commit) (string, error) {
	nearest, err := source.NearestLandmark(ctx, m.source())
	if err != nil {
		return "", err
	}
	passed := 0
	for landmark, err := range commit.Landmarks(ctx, m.source(), []*commit.Commit{nearest}, nil) {
		if passed++; err != nil || passed > maxSinceStamp {
			return stampOf(nearest), err
		} else if stamp := stampIn(landmark); stamp != "" {
			since, err := m.tracesSince(ctx, landmark, source)
			if since.Reshape() || since.MayHideDrops {
				break
			}
			return stamp, err
		}
	}
	return stampOf(nearest), nil
}

func (m merging) hasPublication(ctx context.Context, head *commit.Commit) (bool, error) {
	for c, err := range commit.Landmarks(ctx, m.source(), []*commit.Commit{head}, nil) {
		if err != nil || soundsLikePublication(c) {
			return err == nil, err
		}
	}
	return false, nil
}

// doubtsOfUnstamped takes the parent of a publication that an earlier release has made to a branch of its source. That
// compared the two from their common ancestor, so it missed the replacement of anything that publications had brought.
func (m merging) doubtsOfUnstamped(ctx context.Context, parent *commit.Commit) (doubts []merge.Origin, _ error) {
	var first *commit.Commit
	passed := 0
	for c, err := range commit.Landmarks(ctx, m.source(), []*commit.Commit{parent}, nil) {
		if passed++; err != nil {
			return nil, err
		} else if passed > maxSinceStamp {
			break
		} else if soundsLikePublication(c) && len(c.Parents) == 1 {
			first, passed = c, 0
			doubts = append(doubts, slices.DeleteFunc(originsIn(c.Message), func(o merge.Origin) bool { return o.Kind != merge.AddedAgain })...)
		}
	}
	if first == nil {
		return nil, nil
	}
	start, err := commit.Load(ctx, m.chunks, first.Parents[0])
	if err != nil {
		return nil, err
	}
	gained, err := merge.Gained(ctx, m.historyStore(), start.Root, parent.Root)
	doubts = append(doubts, gained...)
	for i := range doubts {
		doubts[i].Kind = merge.MayBeAddedAgain
	}
	return doubts, err
}
