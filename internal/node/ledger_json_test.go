package node

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestTheLedgerIsServedAsJSON(t *testing.T) {
	t.Parallel()
	node := newCluster(t)[0]
	const shop = `{"merchant":{"region":"east","number":42}`
	const theft = shop + `,"posting":{"id":"theft","amount":-1}}`
	for _, c := range []struct {
		method, body string
		// header is a name and a value, which replaces any usual one.
		header      [2]string
		status      int
		name, reply string
	}{
		{method: "OpenAccount", body: shop + `,"currency":"EUR"}`, status: 200, reply: `"balance":"0"`},
		{method: "Post", body: shop + `,"posting":{"id":"a","amount":"9007199254740993"}}`, header: [2]string{"Content-Type", "application/json; charset=UTF-8"}, status: 200, reply: `"seq":"1"`},
		{method: "Post", body: shop + `,"posting":{"id":"a","amount":1}}`, status: 409, name: "conflict", reply: `"code":"already_exists"`},
		{method: "Post", body: shop + `,"posting":{"id":"b","amount":-1,"floor":"9007199254740993"}}`, status: 400, name: "declined"},
		{method: "Post", body: shop + `,"posting":{"id":"c","amount":-1,"flor":0}}`, status: 400, name: "invalid", reply: "flor"},
		{method: "Post", body: shop + `,"posting":{"id":"c","amount":19.99}}`, status: 400, name: "invalid"},
		{method: "Post", body: shop, status: 400, name: "invalid"},
		{method: "Post", status: 400, name: "invalid"},
		{method: "Steal", body: theft, status: 404},
		{method: "Post", body: `{"merchant":{"region":"east","number":7},"posting":{"id":"d","data":"c2VjcmV0"}}`, status: 200},
		{method: "List", body: `{"merchant":{"region":"east","number":7},"limit":1}`, status: 200, reply: `"data":"c2VjcmV0"`},
		{method: "List", body: `{"merchant":{"region":"east","number":7},"limit":1,"without_data":true}`, status: 200, reply: `"data":""`},

		{method: "Post", body: theft, header: [2]string{"Content-Type", "text/plain"}, status: 415},
		{method: "Post", body: theft, header: [2]string{"Origin", "https://elsewhere.example"}, status: 403},
		{method: "Post", body: theft, header: [2]string{"Origin", "http://" + node.cfg.HTTP}, status: 403},
		{method: "Post", body: theft, header: [2]string{"Sec-Fetch-Site", "cross-site"}, status: 403},
		{method: "Balance", body: shop + `}`, status: 200, reply: `"balance":"9007199254740993"`},
	} {
		req := value(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+node.cfg.HTTP+"/leasekeeper.v1.Ledger/"+c.method, strings.NewReader(c.body)))
		req.Header.Set("Content-Type", "application/json")
		if c.header[0] != "" {
			req.Header.Set(c.header[0], c.header[1])
		}
		resp, err := http.DefaultClient.Do(req)
		must(t, err)
		reply := string(value(io.ReadAll(resp.Body)))
		must(t, resp.Body.Close())
		if name := resp.Header.Get("Leasekeeper-Error"); resp.StatusCode != c.status || name != c.name || !strings.Contains(reply, c.reply) {
			t.Errorf("%s %s with %q: got %s, the error %q and %s", c.method, c.body, c.header, resp.Status, name, reply)
		}
	}
}
