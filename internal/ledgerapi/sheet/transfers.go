package sheet

import (
	"bytes"
	"fmt"

	"tallybrook.example/leasekeeper/ledger"
)

// Payment is a transfer that a file asks for, by rows of the kind transfer that share an ID.
type Payment struct {
	// Row is the first of them. They differ only in their accounts, amounts and currencies.
	Row
	Legs []ledger.Leg
}

// addLeg takes a row that is no statement's.
func (c *collector) addLeg(row Row, account *Account) error {
	p := c.payments[row.ID]
	if p == nil {
		p = &Payment{Row: row}
		c.payments[row.ID], c.Payments = p, append(c.Payments, p)
	}
	if row.Effective != p.Effective || !row.Time.Equal(p.Time) || !bytes.Equal(row.Data, p.Data) {
		return fmt.Errorf("it is a leg of the transfer on line %d, and must have the same effective date, time and data", p.Line)
	}
	p.Legs = append(p.Legs, ledger.Leg{Merchant: account.Merchant, Amount: row.Amount})
	return nil
}

// checkPayments returns a mistake for each transfer that the ledger would refuse whatever its accounts are.
func (c *collector) checkPayments() (mistakes []error) {
	for _, p := range c.Payments {
		if err := (ledger.Transfer{ID: p.ID, Legs: p.Legs, Data: p.Data}).Check(); err != nil && len(mistakes) < maxMistakes {
			mistakes = append(mistakes, fmt.Errorf("line %d: the rows of the transfer %q: %w", p.Line, p.ID, err))
		}
	}
	return mistakes
}
