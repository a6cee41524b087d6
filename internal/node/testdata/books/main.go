// Command books wrote the archives in the folder above whose names end in 3 or 4. Each has the directories of
// five nodes, their continuous backup, and a record of what they had answered. It is built in a
// checkout of the release that it stores, so that the ledger's keys are that release's too.
//
//	git worktree add ../release COMMIT && cp -r internal/node/testdata/books ../release/
//	cd ../release && go build ./cmd/leasekeeper
//	go run ./books $PWD/leasekeeper crashed-4.zip
//	go run ./books -stop $PWD/leasekeeper stopped-4.zip
//	go run ./books -trust-disk $PWD/leasekeeper trusted-4.zip
//	go run ./books -from EARLIER_PROGRAM $PWD/leasekeeper unfinalized-4.zip
//
// The archives of 0.3 are made in the same way, except that unfinalized-3.zip needs -plain.
package main

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

var (
	clean = flag.Bool("stop", false, "end with SIGTERM and not SIGKILL")
	trust = flag.Bool("trust-disk", false, "start the nodes with that flag")
	from  = flag.String("from", "", "create the cluster with this earlier program, and do not finalize the upgrade")
	plain = flag.Bool("plain", false, "leave out transactions, holds and the backup, which a cluster at version 2 lacks")
	// The stored nodes will call their old addresses, so no test may listen there.
	port = flag.Int("port", 17880, "the first of 15 ports")

	ctx                = context.Background()
	shop, supplier, ex = merchant("east", 42), merchant("west", 7), merchant("central", 9)
)

func merchant(region string, number int) ledger.Merchant {
	return must(ledger.ParseMerchant(fmt.Sprint(region, "/", number)))
}

// record is stored beside the directories, as record.json.
type record struct {
	Regions map[string]string
	// End is what the directories hold, and Moments are some that the backup does.
	End     moment
	Moments []moment
	// Windows is from 'restore --check --json'.
	Windows json.RawMessage `json:",omitempty"`
	// OpenParts is how many parts of transactions held locks at the end.
	OpenParts float64
}

type moment struct {
	At time.Time
	// Keys and Accounts leave out the accounts of Transfers.
	Keys      []*api.KeyValue
	Accounts  []account
	Holds     []hold
	Transfers []transfer
}

type account struct {
	Merchant ledger.Merchant
	State    ledger.Account
	Entries  []ledger.Entry
}

type hold struct {
	Merchant ledger.Merchant
	Hold     ledger.Hold
	Receipt  ledger.HoldReceipt
}

// transfer is the first entry of both its accounts. It has no receipts if it was still unanswered.
type transfer struct {
	Transfer ledger.Transfer
	Receipts []ledger.Receipt
}

type maker struct {
	*lab.Lab
	cluster  *lab.Cluster
	program  string
	kv       *client.Client
	books    *ledger.Ledger
	holds    []ledger.Hold
	follower *exec.Cmd
	record
}

func main() {
	flag.Parse()
	dir := must(os.MkdirTemp("", "books-"))
	defer os.RemoveAll(dir)
	m := &maker{program: flag.Arg(0)}
	opts := lab.Options{Dir: dir, Nodes: 5, Ranges: 3, RTT: &lab.RTT{}, Port: *port, Binary: m.program, Programs: map[lab.NodeID]string{}}
	if *trust {
		opts.StartFlags = []string{"--trust-disk"}
	}
	if *from != "" {
		m.program = *from
		for id := range lab.NodeID(5) {
			opts.Programs[id+1] = *from
		}
	}
	m.Lab = must(lab.Up(ctx, opts))
	defer m.Down(ctx)
	defer m.unfollow()
	m.cluster = must(m.Cluster())
	m.kv = must(client.Dial(ctx, m.cluster.Addrs(), client.Options{}))
	m.books = ledger.New(m.kv)

	m.round(1)
	m.follow()
	m.keep(m.quiet())
	// Only a clean stop puts so few writes into an engine's files. The other nodes have them in their logs alone.
	m.restart(2)
	if *from != "" {
		m.upgrade(flag.Arg(0))
	}
	check(m.command("range", "split", "m", m.addrs()).Run())
	m.round(2)
	if *plain {
		m.End = m.quiet()
	} else {
		m.keep(m.busy(100, false))
		m.round(3)
		m.End = m.busy(200, true)
		m.unfollow()
		m.Windows, _ = m.windows()
	}
	if *clean {
		var stopping sync.WaitGroup
		for _, id := range m.cluster.IDs() {
			stopping.Go(func() { check(m.Stop(ctx, id)) })
		}
		stopping.Wait()
	}
	check(m.Down(ctx))
	m.End.At = time.Now()
	m.store(flag.Arg(1))
}

func (m *maker) addrs() string           { return "--addr=" + strings.Join(m.cluster.Addrs(), ",") }
func (m *maker) kept(name string) string { return filepath.Join(m.Dir(), "kept", name) }

func (m *maker) command(args ...string) *exec.Cmd {
	cmd := exec.Command(m.program, args...)
	cmd.Stderr = os.Stderr
	return cmd
}

func (m *maker) restart(id lab.NodeID) {
	check(m.Stop(ctx, id))
	check(m.Start(ctx, id))
	check(m.cluster.Nodes[id-1].AwaitReady(ctx))
	check(m.AwaitHome(ctx, 3))
}

func (m *maker) upgrade(program string) {
	m.unfollow()
	m.program = program
	for _, id := range m.cluster.IDs() {
		check(m.SetProgram(program, id))
		m.restart(id)
	}
	m.follow()
}

func (m *maker) follow() {
	if !*plain {
		m.follower = m.command("backup", m.kept("backup"), "--follow", m.addrs())
		check(m.follower.Start())
		m.awaitBackup(time.Now())
	}
}

func (m *maker) unfollow() {
	if m.follower != nil {
		check(m.follower.Process.Kill())
		_ = m.follower.Wait() // It reports the signal.
		m.follower = nil
	}
}

// windows returns the times that the backup has, and the last of them.
func (m *maker) windows() (json.RawMessage, time.Time) {
	var checked struct {
		To      time.Time
		Windows json.RawMessage
	}
	if out, err := exec.Command(m.program, "restore", "--check", "--json", m.kept("backup")).Output(); err == nil {
		check(json.Unmarshal(out, &checked))
	}
	return checked.Windows, checked.To
}

func (m *maker) awaitBackup(of time.Time) {
	for _, last := m.windows(); last.Before(of); _, last = m.windows() {
		if time.Sleep(time.Second); time.Since(of) > time.Minute {
			log.Panicf("the backup ends at %v", last)
		}
	}
}

func (m *maker) keep(at moment) {
	if !*plain {
		m.Moments = append(m.Moments, at)
		m.awaitBackup(at.At)
	}
}

// round changes plain keys, and makes every kind of entry and hold.
func (m *maker) round(n int) {
	id := func(kind string) string { return fmt.Sprint(kind, " ", n) }
	for _, key := range []string{"a", "\x00\xff", id("gone"), id("z")} {
		check(m.kv.Put(ctx, key, []byte(id("round"))))
	}
	must(m.kv.DeleteRange(ctx, client.Prefix(fmt.Sprint("gone ", n-1))))
	for i := range 4 {
		must(m.books.Post(ctx, shop, ledger.Posting{ID: fmt.Sprint(id("post"), ".", i), Amount: int64(1000*n - 400*i), Data: []byte("note")}))
	}
	must(m.books.Archive(ctx, shop, 2))
	if *plain {
		return
	}
	gone := merchant("east", n)
	for _, who := range []ledger.Merchant{shop, supplier, ex, gone} {
		must(m.books.Open(ctx, who, "EUR"))
	}
	must(m.books.Close(ctx, gone))
	legs := []ledger.Leg{{Merchant: shop, Amount: -100}, {Merchant: supplier, Amount: 97}, {Merchant: ex, Amount: 3}}
	must(m.books.Transfer(ctx, ledger.Transfer{ID: id("transfer"), Legs: legs, Data: []byte("invoice")}))
	for _, fate := range []string{"open", "captured", "voided", "expired"} {
		h := ledger.Hold{ID: id(fate), Amount: int64(100 + n), For: 24 * time.Hour}
		if fate == "expired" {
			h.For = time.Millisecond
		}
		must(m.books.Hold(ctx, shop, h))
		m.holds = append(m.holds, h)
	}
	must(m.books.Capture(ctx, shop, id("captured"), ledger.Transfer{ID: id("capture"), Legs: legs}))
	check(m.books.Void(ctx, shop, id("voided")))
}

// quiet records a moment at which nothing is being written.
func (m *maker) quiet() (now moment) {
	time.Sleep(2 * time.Second)
	for _, h := range m.holds {
		now.Holds = append(now.Holds, hold{shop, h, must(m.books.Hold(ctx, shop, h))})
	}
	for who, err := range m.books.Merchants(ctx, "") {
		check(err)
		a := account{Merchant: who, State: must(m.books.Account(ctx, who))}
		must(m.books.Audit(ctx, who, func(e ledger.Entry) { a.Entries = append(a.Entries, e) }))
		now.Accounts = append(now.Accounts, a)
	}
	for found, err := range m.kv.All(ctx, client.Span{}, client.ScanOptions{}) {
		check(err)
		now.Keys = append(now.Keys, found)
	}
	time.Sleep(time.Second)
	now.At = time.Now()
	time.Sleep(time.Second)
	return now
}

// busy records a moment at which transfers are at every stage, by starting them one after another
// over slow links. If it is the last, the nodes then hear no more from each other.
func (m *maker) busy(firstAccount int, last bool) moment {
	const count, delay, gap = 12, 60 * time.Millisecond, 60 * time.Millisecond
	now, all := m.quiet(), m.cluster.IDs()
	transfers := make([]transfer, count)
	for i := range transfers {
		payer, payee := merchant("east", firstAccount+i), merchant("west", firstAccount+i)
		must(m.books.Open(ctx, payer, "EUR"))
		must(m.books.Open(ctx, payee, "EUR"))
		transfers[i].Transfer = ledger.Transfer{ID: "late", Legs: []ledger.Leg{{Merchant: payer, Amount: int64(-1 - i)}, {Merchant: payee, Amount: int64(1 + i)}}}
	}
	for _, id := range all {
		check(m.Inject(ctx, lab.Fault{Kind: lab.Delay, Nodes: []lab.NodeID{id}, By: delay}))
	}
	var mu sync.Mutex
	var running sync.WaitGroup
	for i := range transfers {
		running.Go(func() {
			receipts, _ := m.books.Transfer(ctx, transfers[i].Transfer) // The last ones get no answer.
			mu.Lock()
			defer mu.Unlock()
			transfers[i].Receipts = receipts
		})
		time.Sleep(gap)
	}
	mu.Lock()
	now.Transfers = slices.Clone(transfers)
	mu.Unlock()
	now.At = time.Now().Add(10 * time.Millisecond)
	if now.Transfers[0].Receipts == nil || now.Transfers[count-1].Receipts != nil {
		log.Panicf("the transfers are not at every stage: %v", now.Transfers)
	}
	if !last {
		running.Wait()
		check(m.Heal(ctx))
		return now
	}
	for _, id := range all {
		check(m.Inject(ctx, lab.Fault{Kind: lab.Isolate, Nodes: []lab.NodeID{id}}))
	}
	time.Sleep(5 * delay)
	for _, n := range m.cluster.Nodes {
		m.OpenParts += must(must(n.Metrics(ctx)).Sum("leasekeeper_open_parts"))
	}
	if m.OpenParts == 0 {
		log.Panic("no transaction is open")
	}
	return now
}

func (m *maker) store(path string) {
	check(os.MkdirAll(m.kept(""), 0o700))
	m.Regions = map[string]string{}
	for _, n := range m.cluster.Nodes {
		name := fmt.Sprint(n.ID)
		m.Regions[name] = n.Region
		check(os.Rename(n.Dir, m.kept(name)))
	}
	check(os.WriteFile(m.kept("record.json"), must(json.Marshal(m.record)), 0o600))
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	check(w.AddFS(os.DirFS(m.kept(""))))
	check(w.Close())
	check(os.WriteFile(path, archive.Bytes(), 0o644))
}

// check panics, so that the deferred calls stop the nodes.
func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
