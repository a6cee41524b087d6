package ledger

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// Limits on what a transfer may carry.
const (
	MaxRefs     = account.MaxRefs
	MaxRefBytes = 128
	// MaxMetadataPairs have at most MaxMetadataBytes in all their keys and values.
	MaxMetadataPairs = 64
	MaxMetadataBytes = 4 << 10
)

// paymentOrder is a call of Transfer, Capture or Reverse.
type paymentOrder struct {
	Transfer
	// hold, unless it is empty, pays for the leg at the position payer. keepOpen leaves the rest of it held.
	hold     string
	payer    int
	keepOpen bool
	// reverses leads to the home of a reversal's original, and is otherwise nil.
	reverses *api.TransferLink
}

func checkRef(ref string) error {
	if ref == "" || len(ref) > MaxRefBytes || !utf8.ValidString(ref) {
		return fmt.Errorf("%w: a reference is 1 to %d bytes of UTF-8, and %.140q is not", ErrInvalid, MaxRefBytes, ref)
	}
	return nil
}

// checkLabels checks t's references and metadata.
func (t Transfer) checkLabels() error {
	if len(t.Refs) > MaxRefs {
		return fmt.Errorf("%w: a transfer has at most %d references, not %d", ErrInvalid, MaxRefs, len(t.Refs))
	}
	for i, ref := range t.Refs {
		if err := checkRef(ref); err != nil {
			return err
		} else if slices.Contains(t.Refs[:i], ref) {
			return fmt.Errorf("%w: the reference %q is given twice", ErrInvalid, ref)
		}
	}
	size := 0
	for key, value := range t.Metadata {
		if size += len(key) + len(value); key == "" || !utf8.ValidString(key) || !utf8.ValidString(value) {
			return fmt.Errorf("%w: metadata is UTF-8, and has no empty key", ErrInvalid)
		}
	}
	if len(t.Metadata) > MaxMetadataPairs || size > MaxMetadataBytes {
		return fmt.Errorf("%w: metadata has at most %d keys and %d bytes, not %d and %d", ErrInvalid, MaxMetadataPairs, MaxMetadataBytes, len(t.Metadata), size)
	}
	return nil
}

// isPlain reports whether release 0.4 could make o.
func (o paymentOrder) isPlain() bool {
	return len(o.Refs) == 0 && len(o.Metadata) == 0 && !o.keepOpen && o.reverses == nil
}

// terms returns nil if o has none.
func (o paymentOrder) terms() *api.TransferTerms {
	if o.isPlain() && o.hold == "" {
		return nil
	}
	terms := &api.TransferTerms{Hold: []byte(o.hold), Payer: uint32(o.payer), KeepOpen: o.keepOpen, Reverses: o.reverses}
	if o.isPlain() {
		return terms
	}
	terms.Refs = slices.Sorted(slices.Values(o.Refs))
	for _, key := range slices.Sorted(maps.Keys(o.Metadata)) {
		terms.Metadata = append(terms.Metadata, &api.MetadataPair{Key: key, Value: o.Metadata[key]})
	}
	return terms
}

// under returns the order for t that has the given terms, which may be nil.
func (t Transfer) under(terms *api.TransferTerms) paymentOrder {
	t.Refs = terms.GetRefs()
	if pairs := terms.GetMetadata(); len(pairs) > 0 {
		t.Metadata = make(map[string]string, len(pairs))
		for _, pair := range pairs {
			t.Metadata[pair.GetKey()] = pair.GetValue()
		}
	}
	return paymentOrder{Transfer: t, hold: string(terms.GetHold()), payer: int(terms.GetPayer()), keepOpen: terms.GetKeepOpen(), reverses: terms.GetReverses()}
}

// name extends that of o's legs by all else that a repeat must match, apart from the data.
func (o paymentOrder) name() string {
	var holdKey string
	if o.hold != "" {
		holdKey = o.Legs[o.payer].Merchant.keys().id(openHolds, o.hold)
	}
	name := o.Transfer.name(holdKey)
	if o.isPlain() {
		return name
	}
	terms, text := o.terms(), fmt.Appendf(nil, "+%s %t %s\n", name, o.keepOpen, o.reverses.GetName())
	for _, ref := range terms.Refs {
		text = fmt.Appendf(text, "%x\n", ref)
	}
	for _, pair := range terms.Metadata {
		text = fmt.Appendf(text, "%x=%x\n", pair.Key, pair.Value)
	}
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:transferNameBytes/2])
}

// record returns the annex of the leg that is at home.
func (o paymentOrder) record() []byte {
	legs, record := make([]api.RecordedLeg, len(o.Legs)), api.TransferRecord{Legs: make([]*api.RecordedLeg, len(o.Legs)), Terms: o.terms()}
	for i, leg := range o.Legs {
		legs[i].Account, legs[i].Amount, record.Legs[i] = leg.Merchant.group(), leg.Amount, &legs[i]
	}
	return encoded(&record)
}

// encoded returns the bytes of one of our own messages, whose encoders cannot fail.
func encoded(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

// recordIn returns the record in one of m's entries, or nil if that has none. It checks a whole one against the transfer's name.
func (m Merchant) recordIn(e storedEntry) (*api.TransferRecord, error) {
	if len(e.annex) == 0 {
		return nil, nil
	}
	record := new(api.TransferRecord)
	if record.UnmarshalVT(e.annex) == nil {
		if o, whole := orderIn(e.ID, record); whole && o.name() == e.Transfer || len(record.Legs) == 0 && account.IsGroup(record.Home) {
			return record, nil
		}
	}
	return nil, m.damaged("entry %d does not have the record of its transfer", e.Seq)
}

// orderIn returns the order that a record stands for, without its data, and reports whether the record is whole.
func orderIn(id string, record *api.TransferRecord) (paymentOrder, bool) {
	t := Transfer{ID: id}
	for _, leg := range record.GetLegs() {
		if !account.IsGroup(leg.GetAccount()) {
			return paymentOrder{}, false
		}
		t.Legs = append(t.Legs, Leg{Merchant: merchantOfGroup(leg.Account), Amount: leg.Amount})
	}
	o := t.under(record.GetTerms())
	return o, len(record.GetHome()) == 0 && o.payer < len(o.Legs) && (o.reverses == nil || account.IsGroup(o.reverses.Account))
}

// sharesRegionWith goes by names, so that every copy of a call decides alike.
func (m Merchant) sharesRegionWith(other Merchant) bool {
	own, _, _ := strings.Cut(m.Region, "/")
	others, _, _ := strings.Cut(other.Region, "/")
	return own == others
}
