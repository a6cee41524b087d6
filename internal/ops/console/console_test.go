package console_test

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"testing"
)

func TestAStalledNodeShowsAnOutageOfEveryRange(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t)
	form(t, nodes)
	healthy, holder := nodes[0], nodes[2]
	healthy.put(t)
	holder.await(t, "/metrics", `request_seconds_count{kind="write"} [1-9]`)
	healthy.await(t, "/metrics", `ranges_without_lease{class="user"} 0\n`)
	logBefore := healthy.logged()

	var free []func()
	for _, n := range nodes[2:] {
		free = append(free, n.stall(t))
	}
	holder.await(t, "/", "200 OK")
	holder.await(t, "/console/live", fmt.Sprintf(`"no-lease":%d\b`, userRanges+3))
	holder.await(t, "/console/live", `"home":0,"away":0,"system":0,"down":\[\d,\d,\d\],"of":33}`)
	holder.await(t, "/console/ranges?filter=no-lease", `"system":true.*"reason":"(a majority|this node's disk)`)
	holder.await(t, "/console/range?find="+url.QueryEscape(markup), `"problems":\["no-lease"\].*"event":"acquired"`)
	healthy.await(t, "/metrics", fmt.Sprintf(`ranges_without_lease{class="user"} %d\n`, userRanges))
	healthy.await(t, "/metrics", `oldest_lease_gap_seconds{class="system"} [1-9]`)
	await(t, `no lease for some ranges`, func() string { return strings.TrimPrefix(healthy.logged(), logBefore) })

	for _, f := range free {
		f()
	}
	await(t, `lease_recovery_seconds_count{class="user"} [1-9]`, func() (all string) {
		for _, n := range nodes {
			all += n.get("/metrics")
		}
		return all
	})
	healthy.await(t, "/metrics", `ranges_without_lease{class="user"} 0\n`)
	await(t, `have leases again`, healthy.logged)

	lines := strings.Split(strings.TrimSpace(strings.TrimPrefix(healthy.logged(), logBefore)), "\n")
	if len(lines) >= userRanges {
		t.Errorf("the outage of %d ranges took %d lines to log:\n%s", userRanges, len(lines), strings.Join(lines, "\n"))
	}
	structured := regexp.MustCompile(`^time=\S+ level=[A-Z]+( \w+=("(\\.|[^"\\])*"|[^" ]+))+$`)
	for _, line := range lines {
		if !structured.MatchString(line) {
			t.Errorf("not key=value: %s", line)
		}
	}

	for path, want := range map[string]string{
		"/console/live?after=soon":       "400.*\nafter must be",
		"/console/ranges?filter=bad":     "400.*\nfilter must be",
		"/console/ranges?resume=*":       "400.*\nresume must",
		"/console/range?find=%22open":    "400.*\na key that starts with a quote",
		"/console/range?find=9999":       "404.*\nthere is no such range",
		"/console/range?find=%229999%22": `200.*\n.*"system":false,"start":""`,
	} {
		healthy.await(t, path, want)
	}
}
