package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// Uploaded describes a new backup. Its Dir is the URL that names it alone.
type Uploaded struct {
	httpapi.Seeded
	// Bytes is the size of the backup, of which the bucket lacked SentBytes.
	Bytes     int64 `json:"bytes"`
	SentBytes int64 `json:"sent_bytes"`
}

// Upload adds a seed of a node to the backups under a URL.
func Upload(
	ctx context.Context, node *httpapi.Client, at httpapi.Moment, url string, progress func(httpapi.Progress),
) (Uploaded, error) {
	return within(ctx, url, defaultPatience, func(ctx context.Context, p place) (Uploaded, error) {
		return p.upload(ctx, node, at, progress)
	})
}

func (p place) upload(
	ctx context.Context, node *httpapi.Client, at httpapi.Moment, progress func(httpapi.Progress),
) (done Uploaded, _ error) {
	url := p.url("")
	last, err := p.latest(ctx)
	if err != nil {
		return done, fmt.Errorf("no backup was made: %w", err)
	}
	outranking, err := p.highestEpoch(ctx) // before the node proves that it is current
	if err != nil {
		return done, fmt.Errorf("no backup was made: %w", err)
	}
	export, err := p.putFiles(ctx, node, at, last.Files, progress, &done.SentBytes)
	if err != nil {
		return done, fmt.Errorf("no backup was made: %w", err)
	}
	for _, f := range export.Files {
		done.Bytes += f.Size
	}
	if last.Cluster != "" && last.Cluster != export.Cluster {
		return done, fmt.Errorf("no backup was made: %s has those of cluster %q; choose another path", url, last.Cluster)
	}
	name, err := p.unusedName(ctx, export.Position)
	if err != nil {
		return done, err
	}
	if err := p.putList(ctx, name, list{Format: listFormat, Export: export}); err != nil {
		return done, err
	}
	furthest := export
	if last.Position > export.Position || !export.IsBackup() {
		furthest = last.Export
	}
	if err := p.putList(ctx, latestName, list{Format: listFormat, Export: furthest}); err != nil {
		return done, err
	}
	done.Seeded = export.Seeded
	done.Dir = p.url(name)
	if isCurrent := at == (httpapi.Moment{}) && export.Outdated == ""; isCurrent && export.Epoch.Number < outranking {
		done.Outdated = url + " has backups of a promoted or restored copy of this cluster. If that was a drill, " +
			"begin a new path: this one is restored only by a backup's own URL"
		return done, p.noteRival(ctx, outranking, name)
	}
	return done, nil
}

// latest falls back on any list, for its cluster, if that object is absent or damaged.
func (p place) latest(ctx context.Context) (list, error) {
	names, err := p.lists(ctx)
	if err != nil {
		return list{}, err
	}
	for _, name := range append([]string{latestName}, names...) {
		if l, err := p.getList(ctx, name); l.Cluster != "" || err != nil && !isAbsent(err) && !errors.Is(err, errNoList) {
			return l, err
		}
	}
	return list{}, nil
}

// unusedName keeps a list from replacing that of another node or moment, which was made in the same second.
func (p place) unusedName(ctx context.Context, position reflog.Position) (string, error) {
	names, err := p.lists(ctx)
	made := time.Now()
	for slices.Contains(names, nameOf(made, position)) {
		made = made.Add(time.Second)
	}
	return nameOf(made, position), err
}

// putFiles returns a seed whose files are all whole in the bucket. Nothing that a server lists proves that of an object,
// so those that the seed shares with earlier ones are read. If one is unsound, a second seed shares only proven ones.
func (p place) putFiles(
	ctx context.Context, node *httpapi.Client, at httpapi.Moment, last []httpapi.File, progress func(httpapi.Progress),
	sentBytes *int64,
) (export httpapi.Export, err error) {
	proven := map[string]bool{}
	seed := func(shared []string) (httpapi.Export, error) {
		request := httpapi.ExportRequest{Moment: at, Have: shared}
		return node.Export(ctx, request, progress, func(f httpapi.File, content io.Reader) error {
			proven[f.SHA256] = true
			*sentBytes += f.Size
			return p.put(ctx, objectOf(f), check(f, content), f.Size)
		})
	}
	listed, err := p.namesIn(ctx, filesDir)
	if err == nil {
		export, err = seed(likelyShared(listed, last))
	}
	if err != nil {
		return export, err
	}
	isWhole := true
	for _, f := range export.Files {
		if proven[f.SHA256] || p.isSound(ctx, f) {
			proven[f.SHA256] = true
		} else {
			isWhole = false
		}
	}
	if isWhole {
		return export, nil
	}
	return seed(slices.Collect(maps.Keys(proven)))
}

// mostOffered keeps the request for a seed well within a node's limit.
const mostOffered = 1 << 18

// likelyShared cuts the objects of a path down to those of its last backup, if they are too many to name.
func likelyShared(objects []string, last []httpapi.File) []string {
	if len(objects) <= mostOffered {
		return objects
	}
	var shared []string
	for _, f := range last { // one that is absent is found unsound, and sent
		shared = append(shared, f.SHA256)
	}
	return shared
}

// isSound is false for a file that cannot be read, too: that costs only its upload.
func (p place) isSound(ctx context.Context, f httpapi.File) bool {
	return p.get(ctx, objectOf(f), func(content io.Reader) error {
		_, err := io.Copy(io.Discard, check(f, content))
		return err
	}) == nil
}
