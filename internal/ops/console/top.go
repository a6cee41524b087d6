package console

import (
	"context"
	"net/http"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// busiest is who sends the cluster the most requests, and for which keys.
type busiest struct {
	Callers []trafficRow `json:"callers"`
	Groups  []trafficRow `json:"groups"`
	// Silent counts the nodes whose requests are left out.
	Silent int `json:"silent"`
}

type trafficRow struct {
	// Name is that of a caller's certificate, or of a key group.
	Name   string  `json:"name"`
	Host   string  `json:"host,omitempty"`
	Reads  float64 `json:"reads"`
	Writes float64 `json:"writes"`
}

// WithTop adds the busiest callers and key groups, as top reports them, and returns d.
func (d *Data) WithTop(top func(context.Context, *api.TopRequest) (*api.TopResponse, error)) *Data {
	d.Handle("GET /console/top", answer(func(r *http.Request) (busiest, error) {
		resp, err := top(r.Context(), &api.TopRequest{})
		b := busiest{Silent: len(resp.GetSilent())}
		for _, t := range resp.GetCallers() {
			b.Callers = append(b.Callers, trafficRow{t.Caller, t.Host, t.Reads, t.Writes})
		}
		for _, t := range resp.GetGroups() {
			b.Groups = append(b.Groups, trafficRow{Name: keys.Text(t.Group), Reads: t.Reads, Writes: t.Writes})
		}
		return b, err
	}))
	return d
}
