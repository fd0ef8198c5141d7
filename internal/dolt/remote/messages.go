package remote

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"time"

	"google.golang.org/grpc/stats"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/parallel"
)

const (
	// maxMessage is gRPC's default. It refuses a longer one by its prefix.
	maxMessage = 4 << 20
	// prefixSize is that of a flag and a length, which come before each message.
	prefixSize = 5
	// stepPatience is how long a client has for each memory.Step of a message that it has begun.
	stepPatience = time.Minute
)

// messages is the body of a call, of which it hands gRPC one message at a time. gRPC would read all that comes, and
// keep it until the call asks for it.
type messages struct {
	io.ReadCloser
	ctx     context.Context
	control *http.ResponseController
	client  memory.Client
	// unread is the rest of the present message, with its prefix.
	unread []byte
	// taken has a token once the call has received the last message.
	taken chan struct{}
	stop  context.CancelFunc
}

type messagesKey struct{}

// paced gives a call such a body. release must follow the call.
func paced(w http.ResponseWriter, r *http.Request) (_ *http.Request, release func()) {
	m := &messages{ReadCloser: r.Body, control: http.NewResponseController(w), taken: make(chan struct{}, 1)}
	m.ctx, m.stop = context.WithCancel(r.Context())
	m.client.Cut = func() { _ = m.control.SetReadDeadline(time.Now().Add(-time.Second)) }
	parallel.Wake(m.taken)
	r = r.WithContext(context.WithValue(r.Context(), messagesKey{}, m))
	r.Body = m
	return r, func() { memory.Arriving.Release(&m.client) }
}

func (m *messages) Read(p []byte) (n int, err error) {
	if len(m.unread) == 0 {
		if m.unread, err = m.next(); err != nil {
			return 0, err
		}
	}
	n = copy(p, m.unread)
	if m.unread = m.unread[n:]; len(m.unread) == 0 {
		m.unread = nil
	}
	return n, nil
}

func (m *messages) next() ([]byte, error) {
	prefix := make([]byte, prefixSize)
	if _, err := io.ReadFull(m.ReadCloser, prefix); err != nil {
		return nil, err
	}
	if err := parallel.Await(m.ctx, m.taken); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(prefix[1:]))
	if size > maxMessage {
		return prefix, nil
	}
	if err := memory.Arriving.Await(m.ctx, &m.client, size); err != nil {
		return nil, err
	}
	message := append(prefix, make([]byte, size)...)
	defer func() { _ = m.control.SetReadDeadline(time.Time{}) }()
	_, err := m.client.InSteps(message[prefixSize:], func(step []byte) (int, error) {
		_ = m.control.SetReadDeadline(time.Now().Add(stepPatience))
		return io.ReadFull(m.ReadCloser, step)
	})
	if err != nil {
		return nil, err
	}
	return message, nil
}

func (m *messages) Close() error {
	m.stop()
	return m.ReadCloser.Close()
}

// pacer tells the body of a call when the call has received a message.
type pacer struct{}

func (pacer) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if _, received := event.(*stats.InPayload); received {
		m := ctx.Value(messagesKey{}).(*messages)
		memory.Arriving.Release(&m.client)
		parallel.Wake(m.taken)
	}
}

func (pacer) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (pacer) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (pacer) HandleConn(context.Context, stats.ConnStats)                       {}
