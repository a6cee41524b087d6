package web

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"tallybrook.example/leasekeeper/internal/net/certs"
)

// openToClients lists the pages that show no key, no memory and no layout. All
// others need an admin's certificate.
var openToClients = []string{"/livez", "/readyz", "/metrics"}

// StartTLS is Start with mutual TLS. It also exports the certificates' expiry.
func (s *Server) StartTLS(listener net.Listener, keyring *certs.Keyring) {
	s.registry.MustRegister(keyringCollector{keyring})
	pages := s.http.Handler
	s.http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := certs.Admin.Admit(*r.TLS); err != nil && !slices.Contains(openToClients, r.URL.Path) {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		pages.ServeHTTP(w, r)
	})
	s.Start(tls.NewListener(listener, &tls.Config{
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return keyring.Serving(certs.Client), nil },
	}))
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
