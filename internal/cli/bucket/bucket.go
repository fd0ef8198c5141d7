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
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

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
	bucket, prefix string
	// patience is how long a read waits for the next byte.
	patience time.Duration
}

// open calls nobody.
func open(text string) (p place, err error) {
	p.bucket, p.prefix, _ = strings.Cut(strings.TrimPrefix(text, scheme), "/")
	p.prefix, p.patience = strings.TrimSuffix(p.prefix, "/"), 20*time.Second
	if !IsURL(text) || p.bucket == "" || strings.ContainsAny(p.bucket, ":@") || strings.Contains(text, "?") ||
		path.Clean("/"+p.prefix) != "/"+p.prefix {
		return p, errors.New("the URL must have the form s3://BUCKET/PATH; the server is named by AWS_ENDPOINT_URL")
	}
	const amazon = "https://s3.amazonaws.com"
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), amazon))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return p, errors.New("AWS_ENDPOINT_URL must have the form https://HOST[:PORT]")
	}
	keys, err := findKeys()
	if err != nil {
		return p, err
	}
	p.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https",
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	return p, err
}

// findKeys takes only keys that the operator has given. It never asks a cloud's metadata service for the machine's.
func findKeys() (*credentials.Credentials, error) {
	keys := credentials.NewChainCredentials(
		[]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	if found, err := keys.GetWithContext(nil); err != nil || found.AccessKeyID == "" || found.SecretAccessKey == "" {
		return nil, errors.New("there are no keys for the bucket: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, " +
			"or write them in ~/.aws/credentials")
	}
	return keys, nil
}

func (p place) key(name string) string { return path.Join(p.prefix, name) }
func (p place) url(name string) string { return scheme + path.Join(p.bucket, p.key(name)) }

func objectOf(f httpapi.File) string { return path.Join(filesDir, f.SHA256) }

func (p place) put(ctx context.Context, name string, content io.Reader, size int64) error {
	_, err := p.client.PutObject(ctx, p.bucket, p.key(name), content, size, minio.PutObjectOptions{SendContentMd5: true})
	if err != nil {
		return fmt.Errorf("write %s: %w", p.url(name), err)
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

func (p place) getList(ctx context.Context, name string) (l list, err error) {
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

func isAbsent(err error) bool {
	response, ok := errors.AsType[minio.ErrorResponse](err)
	return ok && response.Code == minio.NoSuchKey
}
