package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/ledgerapi/sheet"
	"tallybrook.example/leasekeeper/ledger"
)

func newLedgerTransferCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "transfer --id ID --leg ACCOUNT=AMOUNT...",
		Short: "Move money between accounts, atomically",
		Long: `Post all the legs or none. They must add up to zero in each currency, and every
account must be open. The first answer for an ID is final, so a repeat changes
nothing and prints that answer again. Exits 3 if the transfer was declined.`,
		Example: "  leasekeeper ledger transfer --id pay-7 --leg east/1=-1000 --leg west/2=970 --leg central/9=30 --floor east/1=0",
		Args:    arguments(0, 0),
	}
	flags := addTransferFlags(cmd)
	require(cmd, "leg")
	cluster := addLedgerFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		req, err := flags.request()
		if err != nil {
			return usagef(cmd, "%w", err)
		}
		return cluster.withLedger(func(books api.LedgerClient) error {
			resp, err := books.Transfer(cmd.Context(), req)
			if err != nil {
				return flags.explain(err)
			}
			return printReceipts(cmd, req.Legs, resp.Receipts)
		})
	}
	return cmd
}

// transferFlags describe a transfer.
type transferFlags struct {
	id, data     string
	legs, floors accountAmounts
	effective    *dayFlag
	refs         refsFlag
	metadata     metadataFlag
}

func addTransferFlags(cmd *cobra.Command) *transferFlags {
	f := &transferFlags{metadata: metadataFlag{}}
	cmd.Flags().StringVar(&f.id, "id", "", "a name for the transfer that is unique in each of its accounts")
	cmd.Flags().Var(&f.legs, "leg", "an account's amount, which is negative if it pays; repeat it for each account")
	cmd.Flags().Var(&f.floors, "floor", "decline the transfer if it would leave the account less than this; it may be repeated")
	cmd.Flags().StringVar(&f.data, "data", "", "text to keep with the legs in the first leg's region")
	cmd.Flags().Var(&f.refs, "ref", "a name by which to find the transfer, and that no other has; give up to four")
	cmd.Flags().Var(f.metadata, "metadata", "text to keep with the transfer's record; it may be repeated")
	f.effective = addEffectiveFlag(cmd)
	require(cmd, "id")
	return f
}

func (f *transferFlags) request() (*api.LedgerTransferRequest, error) {
	req := &api.LedgerTransferRequest{Id: f.id, Data: []byte(f.data), EffectiveDate: string(*f.effective), Refs: f.refs, Metadata: f.metadata}
	for _, leg := range f.legs {
		req.Legs = append(req.Legs, &api.Leg{Merchant: ledgerapi.Merchant(leg.account), Amount: leg.amount})
	}
	for _, floor := range f.floors {
		i := f.legs.index(floor.account)
		if i < 0 {
			return nil, fmt.Errorf("%s has a --floor, but no --leg", floor.account.Name())
		}
		req.Legs[i].Floor = &floor.amount
	}
	return req, nil
}

// explain takes the error of the transfer.
func (f *transferFlags) explain(err error) error {
	if len(f.refs) > 0 {
		err = conflictIsNo(err)
	}
	return adviseOpening(err)
}

func printReceipts(cmd *cobra.Command, legs []*api.Leg, receipts []*api.Receipt) error {
	var result struct {
		Legs []receiptResult `json:"legs"`
	}
	for i, r := range receipts {
		result.Legs = append(result.Legs, receiptResult{accountName(legs[i].Merchant), r.Seq, r.Balance, r.Repeat})
	}
	return printWritten(cmd, result, func(w io.Writer) { fmt.Fprintln(w, join(result.Legs, "\n", receiptResult.String)) })
}

type accountAmount struct {
	account ledger.Merchant
	amount  int64
}

// accountAmounts is a flag that is given once for each account.
type accountAmounts []accountAmount

func (*accountAmounts) Type() string { return "ACCOUNT=AMOUNT" }

func (list *accountAmounts) String() string {
	return join(*list, " ", func(a accountAmount) string { return fmt.Sprint(a.account.Name(), "=", a.amount) })
}

func (list *accountAmounts) index(m ledger.Merchant) int {
	return slices.IndexFunc(*list, func(a accountAmount) bool { return a.account == m })
}

func (list *accountAmounts) Set(text string) error {
	equals := strings.LastIndexByte(text, '=')
	if equals < 0 {
		return fmt.Errorf("write %s, such as east/1=-1000", list.Type())
	}
	m, err := ledger.ParseMerchant(text[:equals])
	if err != nil {
		return err
	} else if list.index(m) >= 0 {
		return fmt.Errorf("%s is named twice", m.Name())
	}
	amount, err := sheet.ParseAmount(text[equals+1:])
	*list = append(*list, accountAmount{m, amount})
	return err
}
