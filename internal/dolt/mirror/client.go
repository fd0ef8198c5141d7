package mirror

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// A silent link shows only as a timeout. The first call for a root may have to wait for the source to make one.
	callTimeout = 30 * time.Second
	pollTimeout = 5 * time.Second
	// A download takes as long as its link needs, and fails only once it has stood still for stallTimeout.
	stallTimeout = time.Minute

	addrsPerCall        = 2048
	concurrentCalls     = 4
	concurrentDownloads = 16
	maxRedirects        = 10
)

// client reads a store through Dolt's remote protocol.
type client struct {
	conn *grpc.ClientConn
	rpc  remotesapi.ChunkStoreServiceClient
	http *http.Client
	// origin is the URL's scheme and host, and path the database.
	origin, path string
	// authorization goes only to origin. Data URLs may lead to another host.
	authorization string
	// follows tells a cluster that this is a lasting mirror, which must grow stale with it.
	follows bool

	contact    *contact
	continuity *continuity
	witness    witness
	pieces     *window
	// isNode says that the source is a node of a cluster, which has a deadline for each answer. Like Root, it is set
	// while nothing is fetched.
	isNode bool

	formatChecked bool
	// idle has the streams that are open and not in use. Closing the connection ends them.
	idle chan locator
	// lastReadied is when keepLocatorReady last opened one.
	lastReadied time.Time

	dictionaries tablefile.Dictionaries[string]
}

func dial(u url.URL, contact *contact) (*client, error) {
	transport, port := insecure.NewCredentials(), "80"
	if u.Scheme == "https" {
		transport, port = credentials.NewTLS(&tls.Config{MinVersion: tls.VersionTLS12}), "443"
	}
	continuity := new(continuity)
	conn, err := grpc.NewClient("passthrough:///"+net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), port)),
		grpc.WithTransportCredentials(transport), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(32<<20)),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: pollTimeout}),
		grpc.WithStatsHandler(continuity))
	if err != nil {
		return nil, err
	}
	c := &client{
		conn: conn, rpc: remotesapi.NewChunkStoreServiceClient(conn), path: strings.Trim(u.Path, "/"),
		origin: u.Scheme + "://" + u.Host, idle: make(chan locator, concurrentCalls), contact: contact,
		pieces: newWindow(), continuity: continuity,
		http: &http.Client{
			Transport: &http.Transport{
				Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: concurrentPieces,
				ResponseHeaderTimeout: callTimeout, IdleConnTimeout: 30 * time.Second,
			},
			CheckRedirect: followRedirect,
		},
	}
	if u.User != nil {
		password, _ := u.User.Password()
		c.authorization = "Basic " + base64.StdEncoding.EncodeToString([]byte(u.User.Username()+":"+password))
	}
	return c, nil
}

// followRedirect drops the Referer header, since a download's URL is a credential that the next host must not see.
func followRedirect(next *http.Request, before []*http.Request) error {
	if len(before) > maxRedirects {
		return http.ErrUseLastResponse
	}
	next.Header.Del("Referer")
	return nil
}

func (c *client) Close() error {
	c.witness.dismiss()
	c.http.CloseIdleConnections()
	return c.conn.Close()
}

func (c *client) authorized(ctx context.Context) context.Context {
	if c.follows {
		ctx = metadata.AppendToOutgoingContext(ctx, ingest.FollowerHeader, "1")
	}
	if c.authorization == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", c.authorization)
}

// callFailed shortens the error of a gRPC call, if any, and marks it as transient if another try may succeed.
func callFailed(err error) error {
	if err == nil {
		return nil
	}
	refusal := status.Convert(err)
	err = fmt.Errorf("%s: %.500s", refusal.Code(), refusal.Message())
	if refusal.Code() == codes.Unavailable || refusal.Code() == codes.ResourceExhausted {
		return transient{err}
	}
	return err
}

func (c *client) Root(ctx context.Context) (chunk.Addr, error) {
	return withRetries(ctx, func() (chunk.Addr, error) { return c.askRoot(ctx) })
}

func (c *client) askRoot(ctx context.Context) (chunk.Addr, error) {
	c.retireLocators()
	timeout := callTimeout
	if c.formatChecked {
		timeout = pollTimeout
	}
	ctx, cancel := context.WithTimeout(c.authorized(ctx), timeout)
	defer cancel()
	// The root comes first: asking for the metadata makes some servers create a database that is absent.
	reply, err := c.rpc.Root(ctx, &remotesapi.RootRequest{Path: c.path})
	if err != nil {
		return chunk.Addr{}, callFailed(err)
	}
	if len(reply.Root) != chunk.AddrSize {
		return chunk.Addr{}, fmt.Errorf("%w: the root's address has %d bytes", serial.ErrMalformed, len(reply.Root))
	}
	if !c.formatChecked {
		format := &remotesapi.StorageFormat{Name: serial.FormatName, StoreVersion: serial.StoreVersion}
		about, err := c.rpc.GetRepoMetadata(ctx, &remotesapi.MetadataRequest{Path: c.path, Format: format})
		if err != nil {
			return chunk.Addr{}, callFailed(err)
		}
		if err := serial.CheckFormat(about.FormatName, about.StoreVersion); err != nil {
			return chunk.Addr{}, err
		}
	}
	c.formatChecked = true
	return chunk.Addr(reply.Root), nil
}

func (c *client) Lacks(ctx context.Context, addrs []chunk.Addr) (map[chunk.Addr]bool, error) {
	absent := make(map[chunk.Addr]bool)
	for part := range slices.Chunk(addrs, addrsPerCall) {
		reply, err := withRetries(ctx, func() (_ *remotesapi.HasReply, err error) {
			defer c.contact.await()(&err)
			ctx, cancel := context.WithTimeout(c.authorized(ctx), callTimeout)
			defer cancel()
			reply, err := c.rpc.HasChunks(ctx, c.about(part))
			return reply, callFailed(err)
		})
		if err != nil {
			return nil, err
		}
		for _, i := range reply.Absent {
			if i < 0 || int(i) >= len(part) {
				return nil, fmt.Errorf("%w: chunk %d of %d is said to be absent", serial.ErrMalformed, i, len(part))
			}
			absent[part[i]] = true
		}
	}
	return absent, nil
}

func (c *client) about(addrs []chunk.Addr) *remotesapi.AddrsRequest {
	raw := make([][]byte, len(addrs))
	for i := range addrs {
		raw[i] = addrs[i][:]
	}
	return &remotesapi.AddrsRequest{Path: c.path, Addrs: raw}
}

func (c *client) Fetch(ctx context.Context, addrs []chunk.Addr, visit func(tablefile.Record) error) error {
	downloads, downloading := errgroup.WithContext(ctx)
	downloads.SetLimit(concurrentDownloads)
	for part := range slices.Chunk(addrs, addrsPerCall) {
		locate := func() (*remotesapi.LocateReply, error) { return c.locate(downloading, part) }
		reply, err := withRetries(downloading, locate)
		if err != nil {
			return cmp.Or(downloads.Wait(), err)
		}
		for _, download := range reply.Downloads {
			for _, span := range coalesce(download.GetFile().GetRanges()) {
				downloads.Go(func() error { return c.download(downloading, download.File.Url, span, visit) })
			}
		}
	}
	return downloads.Wait()
}
