package web

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/scrub"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type storeWithPeer struct{}

func (storeWithPeer) Leases() []stats.Held    { return nil }
func (storeWithPeer) Timings() *stats.Timings { return new(stats.Timings) }
func (storeWithPeer) Scrubbed() scrub.Status  { return scrub.Status{} }
func (storeWithPeer) Status() stats.Status {
	return stats.Status{Peers: []stats.PeerStatus{{Node: 2}}, Sizes: stats.Sizes{Largest: []stats.GroupSize{{Group: "m/{\xff}"}}}}
}

// scrape returns /metrics from a node with everything turned on.
func scrape(t *testing.T) string {
	ca, own, expires := t.TempDir(), t.TempDir(), time.Now().Add(time.Hour)
	must(certs.CreateAuthority(ca, expires.Add(time.Hour)))
	must(must(certs.OpenAuthority(ca)).Issue(own, certs.Identity{Role: certs.Node, Hosts: []string{"127.0.0.1"}}, expires))
	s := New(slog.New(slog.DiscardHandler))
	plain := s.http.Handler
	s.StartTLS(must(net.Listen("tcp", "127.0.0.1:0")), 8, must(certs.Load(own, certs.Node, "127.0.0.1")))
	defer s.Close()
	s.Serving(storeWithPeer{}, nil)
	page := httptest.NewRecorder()
	plain.ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return page.Body.String()
}

var (
	selector = regexp.MustCompile(`(leasekeeper_\w+)(?:\{([^}]*)\})?`)
	matcher  = regexp.MustCompile(`\w+="[^"]*"`)
)

// unknown returns the selectors in rules that match no series of a scrape.
func unknown(rules, scrape string) (missing []string) {
	series := regexp.MustCompile(`(?m)^`+selector.String()).FindAllStringSubmatch(scrape, -1)
	for _, want := range selector.FindAllStringSubmatch(rules, -1) {
		if !slices.ContainsFunc(series, func(have []string) bool {
			labels := matcher.FindAllString(have[2], -1)
			return have[1] == want[1] && !slices.ContainsFunc(matcher.FindAllString(want[2], -1), func(m string) bool { return !slices.Contains(labels, m) })
		}) {
			missing = append(missing, want[0])
		}
	}
	return missing
}

func TestAlertsNameOnlySeriesThatExist(t *testing.T) {
	metrics, rules := scrape(t), string(must(os.ReadFile("../../../deploy/alerts.yml")))
	if missing := unknown(rules, metrics); len(missing) > 0 || !selector.MatchString(rules) {
		t.Errorf("no series matches %q", missing)
	}
	const misspelt = `leasekeeper_read + leasekeeper_ranges_without_lease{class="users"}`
	if missing := unknown(misspelt, metrics); len(missing) != 2 {
		t.Errorf("of %s, only %q were noticed", misspelt, missing)
	}
}

func TestEveryMetricAndAlertIsInTheManual(t *testing.T) {
	manual := must(os.ReadFile("../../../docs/monitoring.md"))
	text := scrape(t) + string(must(os.ReadFile("../../../deploy/alerts.yml")))
	for _, name := range regexp.MustCompile(`(?:# TYPE leasekeeper_|alert: Leasekeeper)(\w+)`).FindAllStringSubmatch(text, -1) {
		if !regexp.MustCompile("`" + name[1] + "[`{]").Match(manual) {
			t.Errorf("docs/monitoring.md does not mention %s", name[1])
		}
	}
}
