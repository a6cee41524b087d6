package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/ledger"
)

func newLedgerShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show {ACCOUNT --id ID | --ref REF}",
		Short: "Print a transfer, with its hold and its reversals",
		Long:  "Print a transfer, a capture or a reversal. Name it by a reference, or by its ID and\nthe account of any leg.",
		Example: `  leasekeeper ledger show --ref psp:ch_1
  leasekeeper ledger show east/1 --id pay-7 --json`,
		Args: arguments(0, 1),
	}
	req := new(api.GetTransferRequest)
	cmd.Flags().StringVar(&req.Id, "id", "", "the transfer's `ID`")
	cmd.Flags().StringVar(&req.Ref, "ref", "", "one of the transfer's references")
	cluster := addLedgerFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if byID := len(args) > 0; byID != (req.Id != "") || byID == (req.Ref != "") {
			return usagef(cmd, "give either an account and --id, or --ref")
		} else if byID {
			m, err := ledger.ParseMerchant(args[0])
			if err != nil {
				return usagef(cmd, "%w", err)
			}
			req.Merchant = ledgerapi.Merchant(m)
		}
		return cluster.withLedger(func(books api.LedgerClient) error {
			p, err := books.GetTransfer(cmd.Context(), req)
			if err != nil {
				return err
			}
			result := paymentResultOf(p)
			return printResult(cmd, result, result.print)
		})
	}
	return cmd
}

func newLedgerReverseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reverse ACCOUNT --of ID --id ID [--leg ACCOUNT=AMOUNT]...",
		Short: "Take back all of a transfer, or a part",
		Long: `Make a transfer that takes back the one with the ID --of in ACCOUNT. With no --leg
it takes back all of it. Otherwise each leg is in one of the original's accounts,
with the opposite sign. Exits 3 with exceeds-original if less is left.`,
		Example: `  leasekeeper ledger reverse east/1 --of pay-7 --id chargeback-7
  leasekeeper ledger reverse east/1 --of pay-7 --id refund-7 --leg west/2=-300 --leg east/1=300`,
	}
	of := cmd.Flags().String("of", "", "the original's `ID`")
	flags := addTransferFlags(cmd)
	require(cmd, "of")
	return onAccount(cmd, func(a accountCall) error {
		transfer, err := flags.request()
		if err != nil {
			return usagef(cmd, "%w", err)
		}
		resp, err := a.Reverse(cmd.Context(), &api.ReverseRequest{Merchant: a.merchant, Of: *of, Transfer: transfer})
		if err != nil {
			return conflictIsNo(err)
		}
		return printReceipts(cmd, resp.Legs, resp.Receipts)
	})
}

// conflictIsNo has a conflict exit as other final refusals do. The calls that release 0.4 had keep their exit code.
func conflictIsNo(err error) error {
	if ledgerErrorName(err) != "conflict" {
		return err
	} else if !strings.Contains(err.Error(), "(conflict)") {
		err = fmt.Errorf("%w (conflict)", err)
	}
	return exitError{err, exitNo}
}

func accountName(m *api.Merchant) blob {
	return blob(ledger.Merchant{Region: m.GetRegion(), Number: m.GetNumber()}.Name())
}

type paymentResult struct {
	ID        blob              `json:"id"`
	Legs      []legResult       `json:"legs"`
	Time      time.Time         `json:"time"`
	Effective string            `json:"effective"`
	Transfer  string            `json:"transfer"`
	Data      blob              `json:"data,omitempty"`
	Refs      []string          `json:"refs,omitempty"`
	Metadata  map[string]string `json:"metadata,omitempty"`
	Hold      *linkResult       `json:"hold,omitempty"`
	KeepOpen  bool              `json:"keep_open,omitempty"`
	Reverses  *linkResult       `json:"reverses,omitempty"`
	Reversals []linkResult      `json:"reversals"`
}

type legResult struct {
	Account blob  `json:"account"`
	Amount  int64 `json:"amount,string"`
}

func (l legResult) String() string { return fmt.Sprint(l.Account, "=", l.Amount) }

// linkResult has legs only for a reversal.
type linkResult struct {
	Account blob        `json:"account"`
	ID      blob        `json:"id"`
	Legs    []legResult `json:"legs,omitempty"`
}

func legResults(legs []*api.Leg) (results []legResult) {
	for _, leg := range legs {
		results = append(results, legResult{accountName(leg.Merchant), leg.Amount})
	}
	return results
}

func linkResultOf(link *api.PaymentLink) *linkResult {
	if link == nil {
		return nil
	}
	return &linkResult{Account: accountName(link.Merchant), ID: blob(link.Id)}
}

func paymentResultOf(p *api.Payment) paymentResult {
	result := paymentResult{
		ID: blob(p.Id), Legs: legResults(p.Legs), Time: time.UnixMilli(p.UnixMilli).UTC(), Effective: p.EffectiveDate, Transfer: p.Transfer, Data: p.Data,
		Refs: p.Refs, Metadata: p.Metadata, Hold: linkResultOf(p.Hold), KeepOpen: p.KeepOpen, Reverses: linkResultOf(p.Reverses), Reversals: []linkResult{},
	}
	for _, r := range p.Reversals {
		result.Reversals = append(result.Reversals, linkResult{accountName(r.Merchant), blob(r.Id), legResults(r.Legs)})
	}
	return result
}

func (r paymentResult) print(w io.Writer) {
	fmt.Fprintf(w, "id\t%v\neffective\t%s\n", r.ID, r.Effective)
	for _, leg := range r.Legs {
		fmt.Fprintf(w, "leg\t%v\n", leg)
	}
	if len(r.Data) > 0 {
		fmt.Fprintf(w, "data\t%v\n", r.Data)
	}
	for _, ref := range r.Refs {
		fmt.Fprintf(w, "ref\t%v\n", blob(ref))
	}
	for _, key := range slices.Sorted(maps.Keys(r.Metadata)) {
		fmt.Fprintf(w, "metadata\t%v=%v\n", blob(key), blob(r.Metadata[key]))
	}
	if r.Hold != nil {
		fmt.Fprintf(w, "hold\t%v in %v\n", r.Hold.ID, r.Hold.Account)
	}
	if r.Reverses != nil {
		fmt.Fprintf(w, "reverses\t%v in %v\n", r.Reverses.ID, r.Reverses.Account)
	}
	for _, reversal := range r.Reversals {
		fmt.Fprintf(w, "reversal\t%v: %s\n", reversal.ID, join(reversal.Legs, " ", legResult.String))
	}
}

// refsFlag is given once for each reference, which may have commas.
type refsFlag []string

func (*refsFlag) Type() string     { return "REF" }
func (f *refsFlag) String() string { return strings.Join(*f, " ") }

func (f *refsFlag) Set(text string) error {
	*f = append(*f, text)
	return checkUTF8(text)
}

// metadataFlag is given once for each key.
type metadataFlag map[string]string

func (metadataFlag) Type() string   { return "KEY=VALUE" }
func (metadataFlag) String() string { return "" }

func (f metadataFlag) Set(text string) error {
	key, value, paired := strings.Cut(text, "=")
	if _, given := f[key]; given || !paired {
		return fmt.Errorf("write %s, once for each key", f.Type())
	}
	f[key] = value
	return checkUTF8(text)
}

// checkUTF8 refuses text that the service's other clients could not decode.
func checkUTF8(text string) error {
	if text != strings.ToValidUTF8(text, "") {
		return fmt.Errorf("%q is not UTF-8", text)
	}
	return nil
}
