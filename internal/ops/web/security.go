package web

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/guard"
)

// Guard puts g in front of every page. It must come before Start.
func (s *Server) Guard(g *guard.Guard) {
	pages := s.http.Handler
	s.http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r, err := g.BeginPage(r)
		if errors.Is(err, guard.ErrOutdated) {
			w.Header().Set("Connection", "close")
		}
		switch {
		case err == nil:
			pages.ServeHTTP(w, r)
		case errors.Is(err, guard.ErrUninformed):
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			http.Error(w, err.Error(), http.StatusForbidden)
		}
	})
	s.guard = g
}

// StartTLS is Start with TLS. It also exports the certificates' expiry. The handshake lets in
// callers with no certificate, for the probes, and leaves it to the guard to refuse them all else.
func (s *Server) StartTLS(listener net.Listener, limit int, keyring *certs.Keyring) {
	s.registry.MustRegister(keyringCollector{keyring})
	open := newConnections(listener, limit)
	if s.guard != nil {
		go open.review(s.guard.CheckConnection)
	}
	s.serve(open, tls.NewListener(open, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config := keyring.Serving(certs.Nobody)
		config.NextProtos = []string{"h2", "http/1.1"}
		return config.GetConfigForClient(hello)
	}}))
}

// handshakeEvery is how often a failed handshake is worth a warning. Anybody can cause one.
const handshakeEvery = time.Minute

// errorLog takes the lines that package http logs, one at a time.
type errorLog struct {
	logger *slog.Logger
	warned time.Time
}

func (l *errorLog) Write(line []byte) (int, error) {
	text, level := strings.TrimSpace(string(line)), slog.LevelWarn
	switch {
	case !strings.HasPrefix(text, "http: TLS handshake error"):
	case strings.HasSuffix(text, ": EOF"), strings.HasSuffix(text, "connection reset by peer"):
		level = slog.LevelDebug // A probe has checked that the port is open.
	case time.Since(l.warned) < handshakeEvery:
		level = slog.LevelDebug
	default:
		l.warned = time.Now()
	}
	l.logger.Log(context.Background(), level, text)
	return len(line), nil
}

var (
	expiryDesc = describe("certificate_expiry_timestamp_seconds", "When a certificate in use expires, in Unix time.", "certificate")
	staleDesc  = describe("certificate_reload_failing", "1 if the files cannot be loaded, so that older certificates are in use and a restart would fail.")
)

type keyringCollector struct{ *certs.Keyring }

func (c keyringCollector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c keyringCollector) Collect(out chan<- prometheus.Metric) {
	own, authority := c.Expires()
	out <- prometheus.MustNewConstMetric(expiryDesc, prometheus.GaugeValue, float64(own.Unix()), "node")
	out <- prometheus.MustNewConstMetric(expiryDesc, prometheus.GaugeValue, float64(authority.Unix()), "ca")
	out <- prometheus.MustNewConstMetric(staleDesc, prometheus.GaugeValue, truth(c.Stale()))
}
