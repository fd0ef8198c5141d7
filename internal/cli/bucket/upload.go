package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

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
	name := path.Join(backupsDir, fmt.Sprintf("%s-%d", time.Now().UTC().Format("20060102T150405Z"), export.Position))
	if err := p.putList(ctx, name, list{Format: listFormat, Export: export}); err != nil {
		return done, err
	}
	// A backup of a past moment, or of a node that lags, must not take a plain restore back.
	furthest := export
	if last.Position > export.Position {
		furthest = last.Export
	}
	if err := p.putList(ctx, latestName, list{Format: listFormat, Export: furthest, Tags: tags}); err != nil {
		return done, err
	}
	done.Seeded = export.Seeded
	done.Dir = p.url(name)
	return done, nil
}

// latest returns the list with the highest position, or none. If its copy is damaged or gone, it reads them all.
func (p place) latest(ctx context.Context) (list, error) {
	furthest, err := p.getList(ctx, latestName)
	if !isAbsent(err) && !errors.Is(err, errDamagedList) {
		return furthest, err
	}
	for object := range p.client.ListObjectsIter(ctx, p.bucket, minio.ListObjectsOptions{Prefix: p.key(backupsDir) + "/"}) {
		if object.Err != nil {
			return list{}, fmt.Errorf("list %s: %w", p.url(backupsDir), object.Err)
		}
		l, err := p.getList(ctx, path.Join(backupsDir, path.Base(object.Key)))
		if err != nil && !isAbsent(err) && !errors.Is(err, errDamagedList) {
			return list{}, err
		} else if l.Position > furthest.Position {
			furthest = l
		}
	}
	return furthest, ctx.Err()
}

// soundFiles is by hash. It reads only the files without a known tag: those that were overwritten, or that an
// interrupted upload left.
func (p place) soundFiles(
	ctx context.Context, known map[string]string,
) (sizes map[string]int64, tags map[string]string, _ error) {
	sizes, tags = map[string]int64{}, map[string]string{}
	for object := range p.client.ListObjectsIter(ctx, p.bucket, minio.ListObjectsOptions{Prefix: p.key(filesDir) + "/"}) {
		if object.Err != nil {
			return nil, nil, fmt.Errorf("list %s: %w", p.url(""), object.Err)
		}
		f := httpapi.File{SHA256: path.Base(object.Key), Size: object.Size}
		if tag, has := known[f.SHA256]; has && tag == object.ETag || p.isSound(ctx, f) {
			sizes[f.SHA256], tags[f.SHA256] = f.Size, object.ETag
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
