package bucket

import (
	"context"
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
	sizes, err := p.sizesOfFiles(ctx)
	if err != nil {
		return done, err
	}
	request := httpapi.ExportRequest{Moment: at, Have: slices.Collect(maps.Keys(sizes))}
	export, err := node.Export(ctx, request, progress, func(f httpapi.File, content io.Reader) error {
		sizes[f.SHA256] = f.Size
		done.SentBytes += f.Size
		return p.put(ctx, objectOf(f), check(f, content), f.Size)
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
	if last, err := p.getList(ctx, latestName); err != nil && !isAbsent(err) {
		return done, fmt.Errorf("no backup was made: %w", err)
	} else if err == nil && last.Cluster != export.Cluster {
		return done, fmt.Errorf("no backup was made: %s has those of cluster %q; choose another path", url, last.Cluster)
	}
	name := path.Join(backupsDir, fmt.Sprintf("%s-%d", time.Now().UTC().Format("20060102T150405Z"), export.Position))
	for _, name := range []string{name, latestName} {
		if err := p.putList(ctx, name, list{Format: listFormat, Export: export}); err != nil {
			return done, err
		}
	}
	done.Seeded = export.Seeded
	done.Dir = p.url(name)
	return done, nil
}

// sizesOfFiles is by hash.
func (p place) sizesOfFiles(ctx context.Context) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object := range p.client.ListObjectsIter(ctx, p.bucket, minio.ListObjectsOptions{Prefix: p.key(filesDir) + "/"}) {
		if object.Err != nil {
			return nil, fmt.Errorf("list %s: %w", p.url(""), object.Err)
		}
		sizes[path.Base(object.Key)] = object.Size
	}
	return sizes, ctx.Err()
}
