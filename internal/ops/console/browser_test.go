package console_test

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// browser is one tab of headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("there is no chromium on PATH: '.ci/run browser' installs Debian's")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1280, 1000),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.WSURLReadTimeout(patience))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // It will not start otherwise.
	}
	ctx, quit := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, read := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(read)
		for m, err := range messages {
			// The node's refusals are logged too. Breaches of the page's policy have another source.
			if err == nil && (m.Source != "network" || !strings.Contains(m.URL, "/console/")) {
				t.Errorf("the page complains: %v", m)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); quit(); <-read })
	return browser{t, ctx}
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func (b browser) evaluate(expression string) string {
	return must(chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")")))
}

// await waits for the visible text of the selected elements to match.
func (b browser) await(selector, pattern string) {
	b.t.Helper()
	await(b.t, pattern, func() string {
		return b.evaluate(`[...document.querySelectorAll(` + strconv.Quote(selector) + `)].filter(e => e.checkVisibility()).map(e => e.innerText ?? e.textContent).join("\n")`)
	})
}

func (b browser) click(selector string) {
	b.t.Helper()
	b.do(chromedp.Click(chromedp.CSS(selector + ":not(:disabled)")))
}

func TestInABrowser(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	nodes := startNodes(t)
	origin := "http://" + nodes[0].HTTP + "/"
	b.do(chromedp.Navigate(origin))
	b.await("#offline", "leasekeeper init")

	form(t, nodes)
	b.await("#verdict", "^Every lease is at home$")
	b.await(".total.home b", "^33$")
	b.await("#regions h2", "^((east|central|west)\n?){3}$")

	t.Log("Keys are listed as text, a page at a time.")
	b.click(`#filters [value="all"]`)
	b.await("#ranges code", regexp.QuoteMeta(markup+"\n"+`"=\xff\u202e"`+"\nk{00}"))
	b.click("#next")
	b.await("#ranges code", `^k\{07\}(\n.*){9}$`)
	b.click("#previous")
	b.await("#ranges code", regexp.QuoteMeta(markup))

	t.Log("The holder's disk stalls, and its leases go missing and then away.")
	free := nodes[2].stall(t)
	b.await(".total.away b", "^33$")
	b.await("#regions .node.missing", "the disk makes no progress")
	b.await("#chart .note", `node \d down`)
	await(t, "true", func() string {
		return b.evaluate(`document.querySelector("#chart polygon.away").getBBox().height > 100`)
	})
	b.click(`#filters [value="away"]`)
	b.await("#ranges tbody tr", regexp.QuoteMeta(markup)+".*Away.*east\twest\tno replica in a better region")

	t.Log("A key leads to its range, whose timeline follows the lease home.")
	nodes[0].put(t)
	b.do(chromedp.SendKeys(chromedp.CSS("#find input"), markup+"/balance\r"))
	b.await("#range .bounds", regexp.QuoteMeta(markup))
	b.await("#range .pair code", "^"+regexp.QuoteMeta(markup)+"$")
	b.await("#range .tenure.away.held", "holds it now")
	free()
	b.await("#range .tenure.home.held", "holds it now")
	b.await("#range td", "sending the lease to a preferred region")

	if got := b.evaluate(`[window.broken ?? "intact", document.querySelectorAll("main img, main script, code *").length]`); got != "intact,0" {
		t.Errorf("a key was taken for markup: %s", got)
	}
	if outside := b.evaluate(`performance.getEntriesByType("resource").map(r => r.name).filter(url => !url.startsWith("` + origin + `"))`); outside != "" {
		t.Errorf("the page loaded %s", outside)
	}
}
