package node

import (
	"bytes"
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
)

// compareEvery is how often a node asks one other for its recovery epochs.
const compareEvery = time.Second

// spreadEpochs brings a history that an operator has overridden into touch with the one that
// replaced it. Either may have a majority of every range, and then never has a reason to call the other.
//
// A node that starts asks several addresses at once, since it may have been away during a recovery.
func (m *member) spreadEpochs(ctx context.Context) {
	for atOnce, running := 2*maxGossip, true; running; running = system.Pause(ctx, compareEvery) {
		known, err := m.store.Lifecycle.ShareEpochs(ctx, nil)
		if err != nil {
			return // The node is stopping.
		}
		if len(known) > 0 {
			m.tracker.KeepListed(m.id.Node) // Its replicas of any older epoch have been fenced.
		}
		for _, span := range known {
			m.transactions.LearnEpoch(span)
		}
		var asking sync.WaitGroup
		for _, c := range someOf(m.contacts(len(known) > 0), atOnce) {
			asking.Go(func() {
				if err := m.compareEpochs(ctx, c, known); err != nil {
					m.log.Debug("cannot compare recovery epochs", "addr", c.addr, "error", err)
				}
			})
		}
		asking.Wait()
		atOnce = 1
	}
}

// contacts lists the --join addresses and those of the nodes that no recovery has given up,
// decommissioned or not. A working peer is left out unless there is news for it: it would call if it had any.
func (m *member) contacts(news bool) (all []contact) {
	skipped := map[string]bool{"": true, m.advertise: true}
	for _, peer := range m.store.Monitor.Status().Peers {
		if peer.Healthy && !news {
			skipped[m.book.resolve(peer.Node)] = true
		}
	}
	add := func(c contact) {
		if !skipped[c.addr] {
			all, skipped[c.addr] = append(all, c), true
		}
	}
	for _, addr := range m.cfg.Join {
		add(contact{addr: addr})
	}
	for _, node := range m.tracker.View().Nodes {
		if !node.Lost && !node.Gone() {
			add(contact{node.Addr, node.ID})
		}
	}
	return all
}

// compareEpochs leaves both nodes knowing all that either did.
func (m *member) compareEpochs(ctx context.Context, c contact, known []ranges.EpochSpan) error {
	ctx, cancel := context.WithTimeout(ctx, 2*gossipTimeout)
	defer cancel()
	return m.visit(ctx, c, func(_ *peerpb.HelloResponse, client peerpb.FormationClient) error {
		theirs, err := client.Epochs(ctx, &peerpb.KnownEpochs{Digest: digestOf(known)})
		if err != nil {
			return m.transport.Heed(err)
		}
		ours, err := m.answerEpochs(ctx, theirs)
		if err == nil && len(ours.Spans) > 0 {
			_, err = client.Epochs(ctx, ours)
		}
		return err
	})
}

// answerEpochs takes in another node's spans, and returns this one's if the two then differ.
func (m *member) answerEpochs(ctx context.Context, theirs *peerpb.KnownEpochs) (*peerpb.KnownEpochs, error) {
	var news []ranges.EpochSpan
	for _, span := range theirs.GetSpans() {
		news = append(news, ranges.EpochSpanFromProto(span))
	}
	known, err := m.store.Lifecycle.ShareEpochs(ctx, news)
	if err != nil {
		return nil, err
	}
	ours := &peerpb.KnownEpochs{Digest: digestOf(known)}
	if !bytes.Equal(ours.Digest, theirs.GetDigest()) {
		for _, span := range known {
			ours.Spans = append(ours.Spans, span.Proto())
		}
	}
	return ours, nil
}

func digestOf(known []ranges.EpochSpan) []byte {
	sum := sha256.Sum256(lifecycle.EncodeEpochs(known))
	return sum[:]
}

func (f memberFormation) Epochs(ctx context.Context, theirs *peerpb.KnownEpochs) (*peerpb.KnownEpochs, error) {
	return f.answerEpochs(ctx, theirs)
}
