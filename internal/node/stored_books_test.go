package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/ledger"
)

// storedBooks names the archives that the program in testdata/books wrote.
var storedBooks = []string{"stopped-3", "crashed-3", "unfinalized-3", "stopped-4", "crashed-4", "unfinalized-4", "trusted-4"}

// booksRecord is what such a cluster had answered.
type booksRecord struct {
	Regions map[string]string
	// End is what the directories hold, and Moments are some that the continuous backup does.
	End     moment
	Moments []moment
	Windows []backup.Window
}

type moment struct {
	At time.Time
	// Keys and Accounts leave out the accounts of Transfers.
	Keys     []*api.KeyValue
	Accounts []struct {
		Merchant ledger.Merchant
		State    storedAccount
		Entries  []storedEntry
	}
	Holds []struct {
		Merchant ledger.Merchant
		Hold     ledger.Hold
		Receipt  ledger.HoldReceipt
	}
	// Transfers were under way, and those with no receipts had not been answered. Each has two accounts to itself.
	Transfers []struct {
		Transfer ledger.Transfer
		Receipts []ledger.Receipt
	}
}

// storedAccount and storedEntry have only the fields that were recorded.
type (
	storedAccount struct {
		Currency               string
		Closed                 bool
		Balance, Held, Entries int64
	}
	storedEntry struct {
		Seq, Amount, Balance int64
		ID, Transfer         string
		Data                 []byte
		Time                 time.Time
		Capture              bool
	}
)

func loadBooks(t *testing.T, name string) (dir string, record booksRecord) {
	dir = unzip(t, filepath.Join("testdata", name+".zip"))
	must(t, json.Unmarshal(value(os.ReadFile(filepath.Join(dir, "record.json"))), &record))
	return dir, record
}

// startAtEnd starts nodes with their clocks at the record's end, so that its holds have not expired.
func (r *booksRecord) startAtEnd(nodes []*testNode) {
	shift := shiftedClock(time.Until(r.End.At))
	for i, n := range nodes {
		n.cfg.Region, n.cfg.Clock = r.Regions[fmt.Sprint(i+1)], shift
		n.passForOriginal()
	}
	startAll(nodes)
}

func TestStoredBooksOpenWhole(t *testing.T) {
	t.Parallel()
	for _, name := range storedBooks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, record := loadBooks(t, name)
			nodes := nodesIn(t, dir)
			record.startAtEnd(nodes)
			kv := dialAll(t, nodes)
			must(t, record.End.compare(t.Context(), kv))
			record.End.carryOn(t, ledger.New(kv))
			for _, n := range nodes {
				if mentions(n.logged(), "old_files=") == nil {
					t.Errorf("the node in %s set its files aside", n.cfg.Dir)
				}
			}
		})
	}
}

func TestStoredContinuousBackupsRestoreTheirMoments(t *testing.T) {
	t.Parallel()
	// The other archives' backups were written in the same way as one of these. The last is by two releases.
	for _, name := range []string{"crashed-3", "crashed-4", "unfinalized-4"} {
		dir, record := loadBooks(t, name)
		opts := backup.Options{Timeout: 10 * time.Second, Patience: time.Minute, Parallel: 4}
		source := value(backup.OpenContinuous(t.Context(), filepath.Join(dir, "backup"), opts))
		windows, err := source.Check(t.Context(), opts, new(backup.Progress))
		if err != nil || fmt.Sprint(windows) != fmt.Sprint(record.Windows) || len(record.Moments) == 0 {
			t.Errorf("%s can restore %v, %v, and could restore %v", name, windows, err, record.Windows)
		}
		for i, want := range record.Moments {
			t.Run(fmt.Sprint(name, "/", i), func(t *testing.T) {
				t.Parallel()
				nodes := []*testNode{newNode(t), newNode(t), newNode(t), newNode(t), newNode(t)}
				record.startAtEnd(nodes)
				restoreMoment(t, nodes, filepath.Join(dir, "backup"), want.At, opts)
				kv := dialAll(t, nodes)
				must(t, want.compare(t.Context(), kv))
				want.carryOn(t, ledger.New(kv))
			})
		}
	}
}

// restoreMoment does what 'restore --at' does.
func restoreMoment(t *testing.T, nodes []*testNode, location string, at time.Time, opts backup.Options) {
	opts.Addrs = []string{nodes[0].cfg.Addr}
	source, err := value(backup.OpenContinuous(t.Context(), location, opts)).VerifyAt(t.Context(), at, opts, new(backup.Progress))
	must(t, err)
	defer source.Close()
	req := source.Layout().Proto()
	req.Nodes = uint32(len(nodes))
	req.Restore.BeganUnixNanos = int64(nodes[0].cfg.Clock.Now().Wall)
	req.Restore.TakenUnixNanos, req.Restore.IdsBeforeUnixNanos = source.Instant.UnixNano(), source.IDsBefore
	nodes[0].awaitPage("/readyz", "init")
	_, err = admin.SendInit(t.Context(), api.NewAdminClient(nodes[0].conn()), req)
	must(t, err)
	_, err = source.Restore(t.Context(), opts, new(backup.Progress))
	must(t, err)
}

func TestAnyChangeToTheRecordOfStoredBooksIsNoticed(t *testing.T) {
	t.Parallel()
	dir, record := loadBooks(t, "stopped-4")
	nodes := nodesIn(t, dir)
	record.startAtEnd(nodes)
	kv := dialAll(t, nodes)
	must(t, record.End.compare(t.Context(), kv))
	for name, change := range map[string]func(*moment){
		"a key more":        func(m *moment) { m.Keys = append(m.Keys, &api.KeyValue{Key: []byte("zz")}) },
		"a key less":        func(m *moment) { m.Keys = m.Keys[1:] },
		"a value":           func(m *moment) { m.Keys[0].Value = nil },
		"a revision":        func(m *moment) { m.Keys[0].ModRevision++ },
		"a balance":         func(m *moment) { m.Accounts[0].State.Balance++ },
		"an entry":          func(m *moment) { m.Accounts[0].Entries[0].Amount++ },
		"a hold's time":     func(m *moment) { m.Holds[0].Receipt.Expires = m.At },
		"a hold's state":    func(m *moment) { m.Holds[1].Receipt.State = m.Holds[2].Receipt.State },
		"a torn transfer":   func(m *moment) { m.Transfers[0].Transfer.Legs[1].Amount++ },
		"a transfer's loss": func(m *moment) { m.Transfers[0].Transfer.ID = "never sent" },
	} {
		var changed booksRecord
		must(t, json.Unmarshal(value(json.Marshal(record)), &changed))
		if change(&changed.End); changed.End.compare(t.Context(), kv) == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

// compare changes nothing in a cluster that is as it was.
func (m *moment) compare(ctx context.Context, kv *client.Client) error {
	books := ledger.New(kv)
	return errors.Join(m.compareKeys(ctx, kv), m.compareAccounts(ctx, books), m.compareHolds(ctx, books), m.compareTransfers(ctx, books))
}

func (m *moment) compareKeys(ctx context.Context, kv *client.Client) error {
	var busy []string
	for _, sent := range m.Transfers {
		for _, leg := range sent.Transfer.Legs {
			busy = append(busy, leg.Merchant.String())
		}
	}
	var got []*api.KeyValue
	for found, err := range kv.All(ctx, client.Span{}, client.ScanOptions{}) {
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(busy, func(group string) bool { return strings.HasPrefix(string(found.Key), group) }) {
			got = append(got, found)
		}
	}
	for i := range min(len(got), len(m.Keys)) {
		if !proto.Equal(got[i], m.Keys[i]) {
			return fmt.Errorf("key %d is %v, and was %v", i, got[i], m.Keys[i])
		}
	}
	if len(got) != len(m.Keys) {
		return fmt.Errorf("there are %d keys, and there were %d", len(got), len(m.Keys))
	}
	return nil
}

func (m *moment) compareAccounts(ctx context.Context, books *ledger.Ledger) error {
	for _, want := range m.Accounts {
		var entries []storedEntry
		_, auditErr := books.Audit(ctx, want.Merchant, func(e ledger.Entry) {
			entries = append(entries, storedEntry{e.Seq, e.Amount, e.Balance, e.ID, e.Transfer, append([]byte(nil), e.Data...), e.Time, e.Capture})
		})
		a, err := books.Account(ctx, want.Merchant)
		if err = errors.Join(auditErr, err); err != nil {
			return err
		}
		for i, e := range want.Entries {
			want.Entries[i].Data = append([]byte(nil), e.Data...) // Empty data may have been recorded as "" or as null.
		}
		if state := (storedAccount{a.Currency, a.Closed, a.Balance, a.Held, a.Entries}); state != want.State || !reflect.DeepEqual(entries, want.Entries) {
			return fmt.Errorf("%s is %+v with\n%+v\nand was %+v with\n%+v", want.Merchant.Name(), state, entries, want.State, want.Entries)
		}
	}
	return nil
}

func (m *moment) compareHolds(ctx context.Context, books *ledger.Ledger) error {
	for _, want := range m.Holds {
		got, err := books.Hold(ctx, want.Merchant, want.Hold)
		if err != nil || !got.Repeat || got.State != want.Receipt.State || !got.Expires.Equal(want.Receipt.Expires) {
			return errors.Join(err, fmt.Errorf("a repeat of the hold %q gives %+v, and gave %+v", want.Hold.ID, got, want.Receipt))
		}
	}
	return nil
}

// compareTransfers wants both legs of one that was answered, and both or neither of any other.
func (m *moment) compareTransfers(ctx context.Context, books *ledger.Ledger) error {
	for _, sent := range m.Transfers {
		posted := 0
		for _, leg := range sent.Transfer.Legs {
			// A snapshot of the account waits for its open part to be resolved.
			if _, err := books.Reconcile(ctx, leg.Merchant); err != nil {
				return err
			}
			switch e, err := books.Lookup(ctx, leg.Merchant, sent.Transfer.ID); {
			case err == nil && e.Amount == leg.Amount:
				posted++
			case err != nil && !errors.Is(err, ledger.ErrNotFound):
				return err
			}
		}
		if posted != len(sent.Transfer.Legs) && (posted > 0 || sent.Receipts != nil) {
			return fmt.Errorf("%d legs are posted of %+v", posted, sent)
		}
	}
	return nil
}

// carryOn repeats the transfers, each of which must then have applied once, and captures the open holds.
func (m *moment) carryOn(t *testing.T, books *ledger.Ledger) {
	for _, sent := range m.Transfers {
		receipts, err := books.Transfer(t.Context(), sent.Transfer)
		must(t, err)
		for i, leg := range sent.Transfer.Legs {
			got, err := books.Reconcile(t.Context(), leg.Merchant)
			if err != nil || got.Entries != 1 || got.Balance != leg.Amount || sent.Receipts != nil && !receipts[i].Repeat {
				t.Errorf("a repeat of %+v gives %+v, and leaves %+v, %v", sent, receipts, got, err)
			}
		}
	}
	for _, h := range m.Holds {
		if h.Receipt.State == ledger.HoldOpen {
			legs := []ledger.Leg{{Merchant: h.Merchant, Amount: -h.Hold.Amount}, {Merchant: m.Accounts[0].Merchant, Amount: h.Hold.Amount}}
			_, err := books.Capture(t.Context(), h.Merchant, h.Hold.ID, ledger.Transfer{ID: "capture of " + h.Hold.ID, Legs: legs})
			must(t, err)
		}
	}
	for _, a := range m.Accounts {
		_, err := books.Reconcile(t.Context(), a.Merchant)
		if now := value(books.Account(t.Context(), a.Merchant)); err != nil || now.Held != 0 {
			t.Errorf("once its holds are captured, %s is %+v, %v", a.Merchant.Name(), now, err)
		}
	}
}
