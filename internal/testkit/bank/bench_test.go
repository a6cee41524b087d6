package bank

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

var (
	benchAddr      = flag.String("addr", "", "a node of the lab that BenchmarkFeeAccount uses")
	benchMerchants = flag.Int("merchants", 22_500, "the lab's merchants")
	benchRate      = flag.Int("rate", 2500, "transfers a second")
	benchTime      = flag.Duration("for", 20*time.Second, "how long to send them")
	benchPayee     = flag.String("payee", "east", "the payees' region. The payers and the fee account are in east")
)

// BenchmarkFeeAccount sends payments of three legs at a fixed rate, all with the same fee account.
// A wait runs from when the payment was due. Run it with -benchtime 1x.
func BenchmarkFeeAccount(b *testing.B) {
	if *benchAddr == "" {
		b.Skip("it needs -addr")
	}
	must := func(err error) {
		if b.Helper(); err != nil {
			b.Fatalf("%.500v", err)
		}
	}
	ctx, name, regions := b.Context(), rand.Uint32(), []string{"east", "central", "west"}
	kv, err := client.Dial(ctx, strings.Split(*benchAddr, ","), client.Options{Region: "east"})
	must(err)
	defer kv.Close()
	books, block := ledger.New(kv), *benchMerchants/len(regions)
	open := func(region, role string, count int) (accounts []ledger.Merchant) {
		for i := range count {
			near := slices.Index(regions, region)*block + rand.IntN(block)
			accounts = append(accounts, ledger.Merchant{Region: fmt.Sprintf("%s/{%08d~%s%x", region, near, role, name), Number: uint32(i)})
		}
		must(each(goroutines{}, accounts, func(m ledger.Merchant) error { _, err := books.Open(ctx, m, "EUR"); return err }))
		return accounts
	}
	payers, payees, fees := open("east", "payer", 2000), open(*benchPayee, "payee", 2000), open("east", "fees", 1)[0]

	count := int(benchTime.Seconds() * float64(*benchRate))
	waits, errs, popular := make([]time.Duration, count), make([]error, count), rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, uint64(len(payees)-1))
	var calls sync.WaitGroup
	began := time.Now()
	for i := range count {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(*benchRate))
		time.Sleep(time.Until(due))
		t := ledger.Transfer{ID: strconv.Itoa(i), Data: make([]byte, 100), Legs: []ledger.Leg{
			{Merchant: payers[rand.IntN(len(payers))], Amount: -1000, Floor: new(int64(-1e9))},
			{Merchant: payees[popular.Uint64()], Amount: 970},
			{Merchant: fees, Amount: 30},
		}}
		calls.Go(func() {
			_, errs[i] = books.Transfer(ctx, t)
			waits[i] = time.Since(due)
		})
	}
	calls.Wait()
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	fmt.Printf("%.0f transfers a second, and %d failed\n", float64(count-len(errs))/time.Since(began).Seconds(), len(errs))
	var worst []int64
	for second := range slices.Chunk(waits, *benchRate) {
		worst = append(worst, slices.Max(second).Milliseconds())
	}
	fmt.Println("the worst wait of each second, in ms:", worst)
	slices.Sort(waits)
	for unit, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(waits[int(share*float64(count-1))].Seconds()*1000, unit)
	}

	must(errors.Join(append(errs, books.Wait(ctx))...))
	taken, err := books.Reconcile(ctx, fees)
	if must(err); taken != (ledger.Statement{Entries: int64(count), Balance: 30 * int64(count)}) {
		b.Errorf("after %d payments, the fee account has %+v", count, taken)
	}
}
