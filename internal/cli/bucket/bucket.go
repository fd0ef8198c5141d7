// Package bucket keeps backups in object storage that speaks S3. Under the URL that the operator names there are:
//
//	files/SHA256            the content of one file of a data directory, for all backups that have it
//	backups/TIME-POSITION   the list of one backup's files, as JSON
//	latest                  a copy of the highest list that its writer saw
//	rivals/EPOCH            the name of the newest list that a living earlier epoch added after one of this epoch
//
// A list is written only once all its files are there, and an object appears whole or not at all. So an upload that is
// interrupted leaves no backup, and the next one goes on with what it did leave. Nothing is ever removed.
//
// Uploads may overlap, and the last to write latest need not have seen the other. So it only saves reads, and the lists
// decide which backup a path stands for.
//
// Only the command talks to the bucket. No node has its keys.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/stall"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

const (
	scheme     = "s3://"
	filesDir   = "files"
	backupsDir = "backups"
	rivalsDir  = "rivals"
	latestName = "latest"

	listFormat   = 1
	maxListBytes = 256 << 20
)

// list is what the bucket has for each backup.
type list struct {
	Format int `json:"format"`
	httpapi.Export
}

// IsURL reports whether a text is meant as a place in a bucket.
func IsURL(text string) bool { return strings.HasPrefix(text, scheme) }

// place is a prefix in a bucket.
type place struct {
	client         *minio.Client
	link           *link
	bucket, prefix string
}

// within runs the work of one command at a place. work must use the context that it is given.
func within[Result any](
	ctx context.Context, text string, patience backoff.Range, work func(context.Context, place) (Result, error),
) (result Result, _ error) {
	p, endpoint, err := parse(text)
	if err != nil {
		return result, err
	}
	isSecure := endpoint.Scheme == "https"
	l, err := newLink(ctx, isSecure, patience)
	if err != nil {
		return result, err
	}
	defer l.giveUp(nil)
	keys, err := findKeys(l)
	if err != nil {
		return result, err
	}
	p.link = l
	p.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: isSecure, Transport: l,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return result, err
	}
	result, err = work(l.command, p)
	return result, l.explain(err)
}

func parse(text string) (p place, endpoint *url.URL, err error) {
	p.bucket, p.prefix, _ = strings.Cut(strings.TrimPrefix(text, scheme), "/")
	p.prefix = strings.TrimSuffix(p.prefix, "/")
	if !IsURL(text) || p.bucket == "" || strings.ContainsAny(p.bucket, ":@") || strings.Contains(text, "?") ||
		path.Clean("/"+p.prefix) != "/"+p.prefix {
		return p, nil, errors.New("the URL must have the form s3://BUCKET/PATH; the server is named by AWS_ENDPOINT_URL")
	}
	const amazon = "https://s3.amazonaws.com"
	endpoint, err = url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), amazon))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return p, nil, errors.New("AWS_ENDPOINT_URL must have the form https://HOST[:PORT]")
	}
	return p, endpoint, nil
}

func (p place) key(name string) string { return path.Join(p.prefix, name) }
func (p place) url(name string) string { return scheme + path.Join(p.bucket, p.key(name)) }

func objectOf(f httpapi.File) string { return path.Join(filesDir, f.SHA256) }

// namesIn lists the objects in a folder, by the last part of their names. It asks again after a stall or a break, which
// the library does not once an answer has begun, nor for the bucket's region.
func (p place) namesIn(ctx context.Context, dir string) ([]string, error) {
	for tries := 1; ; tries++ {
		names, err := p.listOnce(ctx, dir)
		if err == nil {
			return names, nil
		}
		_, isStalled := errors.AsType[*stall.Error](err)
		_, isRefused := errors.AsType[minio.ErrorResponse](err)
		_, isUnanswered := errors.AsType[*url.Error](err)
		if !isStalled && (isRefused || isUnanswered) || tries == maxStalls || ctx.Err() != nil {
			return nil, fmt.Errorf("list %s: %w", p.url(dir), p.link.explain(err))
		}
	}
}

func (p place) listOnce(ctx context.Context, dir string) (names []string, _ error) {
	for object := range p.client.ListObjectsIter(ctx, p.bucket, minio.ListObjectsOptions{Prefix: p.key(dir) + "/"}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, path.Base(object.Key))
	}
	return names, ctx.Err()
}

func (p place) put(ctx context.Context, name string, content io.Reader, size int64) error {
	_, err := p.client.PutObject(ctx, p.bucket, p.key(name), content, size, minio.PutObjectOptions{SendContentMd5: true})
	if err != nil {
		return fmt.Errorf("write %s: %w", p.url(name), p.link.explain(err))
	}
	return nil
}

func (p place) putList(ctx context.Context, name string, l list) error {
	text, err := json.MarshalIndent(l, "", "\t")
	if err == nil {
		err = p.put(ctx, name, bytes.NewReader(text), int64(len(text)))
	}
	return err
}

// getList calls a list damaged only after a second look, since an answer that states no length can break off unseen.
func (p place) getList(ctx context.Context, name string) (list, error) {
	if l, err := p.getListOnce(ctx, name); !errors.Is(err, errNoList) {
		return l, err
	}
	return p.getListOnce(ctx, name)
}

func (p place) getListOnce(ctx context.Context, name string) (l list, err error) {
	err = p.get(ctx, name, func(r io.Reader) error {
		text, err := io.ReadAll(io.LimitReader(r, maxListBytes))
		if err == nil && json.Unmarshal(text, &l) != nil {
			l, err = list{}, errNoList
		}
		return err
	})
	return l, err
}

var errNoList = errors.New("it is damaged, or is no list of a backup")

func isAbsent(err error) bool { return hasCode(err, minio.NoSuchKey) }

func hasCode(err error, code string) bool {
	response, ok := errors.AsType[minio.ErrorResponse](err)
	return ok && response.Code == code
}
