package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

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
) (done Uploaded, _ error) {
	p, err := open(url)
	if err != nil {
		return done, err
	}
	last, err := p.latest(ctx)
	if err != nil {
		return done, fmt.Errorf("no backup was made: %w", err)
	}
	sizes, tags, err := p.soundFiles(ctx, last.Tags)
	if err != nil {
		return done, err
	}
	request := httpapi.ExportRequest{Moment: at, Have: slices.Collect(maps.Keys(sizes))}
	export, err := node.Export(ctx, request, progress, func(f httpapi.File, content io.Reader) (err error) {
		sizes[f.SHA256] = f.Size
		done.SentBytes += f.Size
		tags[f.SHA256], err = p.put(ctx, objectOf(f), check(f, content), f.Size)
		return err
	})
	if err != nil {
		return done, fmt.Errorf("no backup was made: %w", err)
	}
	for _, f := range export.Files {
		if sizes[f.SHA256] != f.Size {
			return done, fmt.Errorf("no backup was made: %s is damaged; remove it, and try again", p.url(objectOf(f)))
		}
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
	if err := p.putList(ctx, latestName, list{Format: listFormat, Export: furthest, Tags: tags}); err != nil {
		return done, err
	}
	done.Seeded = export.Seeded
	done.Dir = p.url(name)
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

// tagOf changes when an object is overwritten, and when it moves to a class of storage that may not be readable.
func tagOf(object minio.ObjectInfo) string {
	return object.ETag + strings.TrimPrefix(object.StorageClass, "STANDARD")
}

// soundFiles is by hash. It reads only the files without a known tag: those that have changed, or that an interrupted
// upload left.
func (p place) soundFiles(
	ctx context.Context, known map[string]string,
) (sizes map[string]int64, tags map[string]string, _ error) {
	sizes, tags = map[string]int64{}, map[string]string{}
	for object := range p.client.ListObjectsIter(ctx, p.bucket, minio.ListObjectsOptions{Prefix: p.key(filesDir) + "/"}) {
		if object.Err != nil {
			return nil, nil, fmt.Errorf("list %s: %w", p.url(""), object.Err)
		}
		f := httpapi.File{SHA256: path.Base(object.Key), Size: object.Size}
		if tag, has := known[f.SHA256]; has && tag == tagOf(object) || p.isSound(ctx, f) {
			sizes[f.SHA256], tags[f.SHA256] = f.Size, tagOf(object)
		}
	}
	return sizes, tags, ctx.Err()
}

// isSound is false for a file that cannot be read, too: that costs only its upload.
func (p place) isSound(ctx context.Context, f httpapi.File) bool {
	return p.get(ctx, objectOf(f), func(content io.Reader) error {
		_, err := io.Copy(io.Discard, check(f, content))
		return err
	}) == nil
}
