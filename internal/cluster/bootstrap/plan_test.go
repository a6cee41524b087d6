package bootstrap_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap/bootstraptest"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// ledger has count ranges of 75 merchants, a third of them homed in each region.
func ledger(t testing.TB, nodes, count int) *bootstrap.Plan {
	var layout bootstrap.Layout
	for i, region := range []string{"east", "central", "west"} {
		layout.Policies = append(layout.Policies, placement.Policy{Prefix: []byte(region + "/"), Regions: []string{region}})
		for r := i*count/3 + 1; r < (i+1)*count/3; r++ {
			layout.Splits = append(layout.Splits, fmt.Appendf(nil, "%s/{%08d}", region, 75*r))
		}
	}
	plan, err := bootstrap.NewPlan("test", bootstraptest.Nodes(nodes), layout)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestEachNodeInstallsItsShareOfOnePlan(t *testing.T) {
	plan := ledger(t, 9, 30)
	planned, view := slices.Collect(plan.Descriptors()), plan.View()
	if plan.UserRanges() != 30 || len(planned) != 33 {
		t.Fatalf("%d user ranges of %d", plan.UserRanges(), len(planned))
	}
	for _, desc := range planned {
		home := "central"
		if !desc.System() && len(desc.Span.Start) > 0 {
			home, _, _ = strings.Cut(string(desc.Span.Start), "/")
		}
		if len(desc.Replicas) != 5 || desc.Replicas[0].Region != home || desc.Replicas[1].Region != home {
			t.Errorf("range %d %v is on %v", desc.ID, desc.Span, desc.Replicas)
		}
	}
	copies := map[ranges.ID][]string{}
	for _, node := range plan.Nodes() {
		received, err := bootstrap.Decode(plan.Encode())
		if err != nil {
			t.Fatal(err)
		}
		engine := bootstraptest.Install(t, received, node.ID)
		states, _, err := engine.Load()
		if err != nil {
			t.Fatal(err)
		}
		var want []replica.State
		for _, desc := range planned {
			if _, on := desc.On(node.ID); on {
				st := replica.Initial(desc, 0)
				st.Roll.Strict = true
				st.Unmeasured = desc.System()
				want = append(want, st)
			}
		}
		if diff := cmp.Diff(want, states, cmpopts.EquateEmpty()); diff != "" {
			t.Errorf("node %d:\n%s", node.ID, diff)
		}
		for _, desc := range view.System {
			scan := &api.Op{Op: &api.Op_Scan{Scan: &api.Scan{Start: desc.Span.Start}}}
			resp, err := engine.Read(&api.Request{Space: desc.Space, Batch: &api.Batch{ThenOps: []*api.Op{scan}}}, desc)
			if err != nil || resp.Error != nil {
				t.Fatal(err, resp)
			}
			kvs := resp.Result.Results[0].Kvs
			if _, on := desc.On(node.ID); on != (len(kvs) > 0) {
				t.Errorf("node %d has %d keys of range %d, which is on %v", node.ID, len(kvs), desc.ID, desc.Replicas)
			} else if on {
				copies[desc.ID] = append(copies[desc.ID], fmt.Sprint(kvs))
			}
		}
	}
	for _, desc := range view.System {
		if all := copies[desc.ID]; len(all) != 5 || len(slices.Compact(all)) != 1 {
			t.Errorf("range %d does not have five equal copies", desc.ID)
		}
	}
}

func TestRangesSplitBetweenPolicies(t *testing.T) {
	layout, err := bootstrap.ParseLayout(strings.NewReader("place \"\" west\nplace east/ east\nplace east/{7} central\nsplit z\nsplit east/"))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := bootstrap.NewPlan("test", bootstraptest.Nodes(6), bootstrap.LayoutFromProto(layout.Proto()))
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for desc := range plan.Descriptors() {
		if !desc.System() {
			got = append(got, fmt.Sprintf("%s=%s", desc.Span.Start, desc.Replicas[0].Region))
		}
	}
	if want := "=west east/=east east/{7}=central east/{7~=east east0=west z=west"; strings.Join(got, " ") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestBadPlans(t *testing.T) {
	type input struct {
		nodes []bootstrap.Node
		bootstrap.Layout
	}
	for want, spoil := range map[string]func(*input){
		"only 4 nodes":              func(in *input) { in.nodes = in.nodes[:4] },
		"two nodes advertise":       func(in *input) { in.nodes[1].Addr = in.nodes[0].Addr },
		"copies of one data":        func(in *input) { in.nodes[1].Directory = in.nodes[0].Directory },
		"used twice":                func(in *input) { in.nodes[1].ID = 1 },
		`region ""`:                 func(in *input) { in.nodes[1].Region = "" },
		`inside key group "a/{1}"`:  func(in *input) { in.Splits = [][]byte{[]byte("a/{1}/b")} },
		`"a" is given twice`:        func(in *input) { in.Splits = [][]byte{[]byte("a"), []byte("b"), []byte("a")} },
		"split key is empty":        func(in *input) { in.Splits = [][]byte{nil} },
		"and the limit is":          func(in *input) { in.Splits = [][]byte{make([]byte, 4096)} },
		`"eats", which has no node`: func(in *input) { in.Policies = []placement.Policy{{Regions: []string{"eats"}}} },
		"give every pair":           func(in *input) { in.Nearness = placement.Nearness{{A: "east", B: "west"}} },
	} {
		in := input{nodes: bootstraptest.Nodes(5)}
		spoil(&in)
		if _, err := bootstrap.NewPlan("test", in.nodes, in.Layout); !errors.Is(err, bootstrap.ErrInvalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %s", err, want)
		}
	}
}

func TestDamagedPlanIsRefused(t *testing.T) {
	data := ledger(t, 5, 300).Encode()
	flipped := slices.Clone(data)
	flipped[len(data)/2] ^= 1
	for name, damaged := range map[string][]byte{"empty": nil, "cut": data[:len(data)-1], "flipped": flipped, "newer": append([]byte{9}, data[1:]...)} {
		if _, err := bootstrap.Decode(damaged); !errors.Is(err, bootstrap.ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// BenchmarkInstall times the slowest node, which has a replica of the directory.
func BenchmarkInstall(b *testing.B) {
	for _, size := range [][2]int{{90, 120_000}, {1000, 1_300_002}} {
		b.Run(fmt.Sprintf("nodes=%d/ranges=%d", size[0], size[1]), func(b *testing.B) {
			data := ledger(b, size[0], size[1]).Encode()
			for b.Loop() {
				plan, err := bootstrap.Decode(data)
				if err != nil {
					b.Fatal(err)
				}
				bootstraptest.Install(b, plan, plan.View().SystemRange(nil, true).Replicas[0].Node)
			}
			b.ReportMetric(float64(len(data)), "plan-bytes")
		})
	}
}
