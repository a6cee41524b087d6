package books

import (
	"fmt"
	"strings"

	"tallybrook.example/leasekeeper/api"
)

// entry is one write to an account, as it is stored.
type entry struct {
	op, legs        int
	amount, balance int64
}

// journal has an account's entries by number. The first stands for the empty account.
type journal []entry

// readJournal checks an account's keys against each other.
func readJournal(prefix string, stored []*api.KeyValue) (journal, error) {
	j := journal{{op: -1}}
	head, savings := "0 0 0", int64(0)
	for _, kv := range stored {
		switch name := strings.TrimPrefix(string(kv.Key), prefix); {
		case name == headKey:
			head = string(kv.Value)
		case strings.HasPrefix(name, ticketKey) && kv.Version > 1:
			return nil, fmt.Errorf("%s was used %d times", kv.Key, kv.Version)
		case strings.HasPrefix(name, entryKey):
			var e entry
			if _, err := fmt.Sscan(string(kv.Value), &e.op, &e.legs, &e.amount); err != nil || name != fmt.Sprintf("%s%08d", entryKey, len(j)) || kv.Version > 1 {
				return nil, fmt.Errorf("entry %d of %s is missing, malformed or overwritten: found %s = %q", len(j), prefix, kv.Key, kv.Value)
			}
			if e.balance = j[len(j)-1].balance + e.amount; e.balance < Floor || e.balance > Ceiling {
				return nil, fmt.Errorf("%s breaks a bound with the balance %d", kv.Key, e.balance)
			}
			if j = append(j, e); e.legs == 1 {
				savings -= e.amount
			}
		}
	}
	if want := fmt.Sprint(len(j)-1, j[len(j)-1].balance, savings); head != want {
		return nil, fmt.Errorf("the head of %s is %q, and its entries add up to %q", prefix, head, want)
	}
	return j, nil
}

// postings has, for each operation that has applied anywhere, its entry's number in each account.
type postings map[int]map[int]int

// read takes each account's keys, in order.
func (b *Books) read(stored [][]*api.KeyValue) ([]journal, postings, error) {
	journals, posted := make([]journal, len(stored)), postings{}
	for account, kvs := range stored {
		j, err := readJournal(b.prefixes[account], kvs)
		if err != nil {
			return nil, nil, err
		}
		for i, e := range j[1:] {
			if posted[e.op] == nil {
				posted[e.op] = map[int]int{}
			}
			if posted[e.op][account] != 0 {
				return nil, nil, fmt.Errorf("operation %d has applied twice in %s", e.op, b.prefixes[account])
			}
			posted[e.op][account] = i + 1
		}
		journals[account] = j
	}
	return journals, posted, nil
}
