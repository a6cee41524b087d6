package main

import (
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

func TestHoldersFollowTheLatestLease(t *testing.T) {
	held := holdersOf(lab.Census{
		1: {{Range: 1, Sequence: 1}, {Range: 2, Sequence: 1, Start: "east/{00000075}"}},
		2: {{Range: 2, Sequence: 2, Start: "east/{00000075}"}},
		3: {{Range: 3, Sequence: 1, System: true}},
	})
	for number, want := range map[uint32]lab.NodeID{0: 1, 74: 1, 75: 2, 999: 2} {
		if got := held.of(ledger.Merchant{Region: "east", Number: number}); got != want {
			t.Errorf("merchant %d is on node %d, want %d", number, got, want)
		}
	}
}

func TestWaitsGoToThePhaseThatTheyBeganIn(t *testing.T) {
	start := time.Unix(1000, 0)
	report := workload.Report{Start: start, Timeline: make(workload.Timeline, 100)}
	// Before the trial, in flight at the failure, at the return, and going home.
	report.Timeline[5], report.Timeline[19], report.Timeline[45], report.Timeline[70] = 9000, 1300, 210, 150
	one := trial{
		kind: "kill", failure: drill.Failure{At: start.Add(2 * time.Second)}, back: drill.Return{At: start.Add(4 * time.Second)},
		catchUp: time.Second, ended: start.Add(8 * time.Second), slow: 7,
	}
	var out strings.Builder
	if err := writeTrials(&out, []trial{one}, &report); err != nil {
		t.Fatal(err)
	}
	if got, want := strings.Join(strings.Fields(out.String()), " "), "kill 1 1300 1300 7 210 150 "; !strings.Contains(got, want) {
		t.Errorf("got %q, want a row that starts %q", got, want)
	}

	var svg struct {
		Texts []string `xml:"text"`
	}
	if err := xml.Unmarshal([]byte(chart(one, 9, &report)), &svg); err != nil || !strings.HasSuffix(svg.Texts[0], "1.30 s") {
		t.Errorf("the chart has texts %q, and error %v", svg.Texts, err)
	}
}
