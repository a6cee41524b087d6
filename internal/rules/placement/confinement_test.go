package placement

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func only(prefix string, regions ...string) Policy {
	return Policy{Prefix: []byte(prefix), Regions: regions, Only: true}
}

func TestWhichKeysAreConfined(t *testing.T) {
	table, err := NewTable([]Policy{only("eu/", "eu", "uk"), policy("eu/7", "uk"), only("eu/9", "us"), policy("us/", "us")})
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct{ start, end, only, boundary string }{
		"no policy":                      {"a", "eu/", "any", ""},
		"no policy, and then a confined": {"a", "eu/1", "[eu uk]", "eu/"},
		"confined":                       {"eu/", "eu/7", "[eu uk]", ""},
		"under a longer, plain policy":   {"eu/7", "eu/8", "[eu uk]", ""},
		"under a longer, confining one":  {"eu/9", "eu/:", "[us]", ""},
		"under two that share no region": {"eu/8", "eu/:", "[]", "eu/9"},
		"confined, and then no policy":   {"eu/:", "f", "[eu uk]", "eu0"},
		"a plain policy":                 {"f", "", "any", ""},
	} {
		span := keys.Span{Start: []byte(c.start), End: []byte(c.end)}
		got := "any"
		if only := table.Confinement(&ranges.Descriptor{Space: api.Space_SPACE_USER, Span: span}); only != nil {
			got = fmt.Sprint(only)
		}
		if boundary := string(table.Boundary(span)); got != c.only || boundary != c.boundary {
			t.Errorf("%s: it may be in %s, and splits at %q", name, got, boundary)
		}
	}
	for region, want := range map[string]string{"uk": `[["eu/9", "eu/:")]`, "us": `[["eu/", "eu/9") ["eu/:", "eu0")]`, "moon": `[["eu/", "eu0")]`} {
		if got := fmt.Sprint(table.Barred(region).Spans()); got != want {
			t.Errorf("%s is barred from %s, want %s", region, got, want)
		}
	}
	if _, err := NewTable([]Policy{only("eu/", "eu"), policy("eu/7", "eu", "us")}); !errors.Is(err, ErrInvalid) {
		t.Errorf("a longer policy that names another region gave %v", err)
	}
}

// nodesIn gives each letter a node of eu in that zone, and a dot one with no zone. Five more are in us.
func nodesIn(zones string) (nodes []Node) {
	for i, zone := range zones + "....." {
		node := Node{ID: ranges.NodeID(i + 1), Region: "eu", Seat: uint32(i)}
		if i >= len(zones) {
			node.Region = "us"
		} else if zone != '.' {
			node.Zone = string(zone)
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func TestConfiningTakesFiveNodesThatOutliveAZone(t *testing.T) {
	for zones, allowed := range map[string]bool{"aabbc": true, "abcde": true, "aabb.": true, "abcd": false, "aaabbb": false, "aaaabc": false, ".....": false} {
		topology, _ := NewTopology(nodesIn(zones), nil)
		if err := errors.Join(topology.CheckNodes(only("eu/", "eu")), topology.CheckZones(only("eu/", "eu"))); (err == nil) != allowed {
			t.Errorf("with nodes in the zones %s: %v", zones, err)
		}
	}
}

func apply(desc *ranges.Descriptor, move Move) {
	desc.Replicas = slices.DeleteFunc(desc.Replicas, func(r ranges.Replica) bool { return r.Node == move.Remove })
	if move.Add.ID != 0 {
		desc.Replicas = append(desc.Replicas, ranges.Replica{Node: move.Add.ID, Region: move.Add.Region})
	}
}

func TestNoMoveLeavesTheRegionsWhateverBecomesOfTheNodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var nodes []Node
		for i := range rapid.IntRange(5, 24).Draw(t, "nodes") {
			nodes = append(nodes, Node{
				ID: ranges.NodeID(i + 1), Seat: uint32(i),
				Region: rapid.SampledFrom(regionNames[:4]).Draw(t, "region"), Zone: rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "zone"),
			})
		}
		all, _ := NewTopology(nodes, nil)
		desc := &ranges.Descriptor{ID: 1, Replicas: all.NewDealer().Deal(nil)}
		r := Range{Desc: desc, Only: regionNames[:rapid.IntRange(1, 3).Draw(t, "regions")], Bytes: 10}
		r.Preferred = r.Only[:1]

		// The last few nodes are being decommissioned.
		topology, _ := NewTopology(nodes[:rapid.IntRange(5, len(nodes)).Draw(t, "staying")], nil)
		standings, usable := map[ranges.NodeID]Standing{}, 0
		for _, node := range nodes {
			condition := rapid.SampledFrom([]Condition{Usable, Usable, Usable, Resting, Full, Dead, Lost}).Draw(t, "condition")
			standings[node.ID] = Standing{Condition: condition, Room: 100, Burdened: rapid.Bool().Draw(t, "burdened")}
		}
		settle := func() {
			for moves := 0; ; moves++ {
				move, needed := topology.Next(r, func(id ranges.NodeID) Standing { return standings[id] })
				if !needed {
					return
				}
				if apply(desc, move); move.Add.ID != 0 && !r.Only.Admits(move.Add.Region) || len(desc.Replicas) != Replicas || moves > 50 {
					t.Fatalf("move %d is %+v, and leaves %v", moves, move, desc.Replicas)
				}
			}
		}
		settle()

		for id, s := range topology.spots {
			if standings[id] = (Standing{Room: 100}); r.Only.Admits(s.Region) {
				usable++
			}
		}
		settle()
		inside := slices.DeleteFunc(slices.Clone(desc.Replicas), func(m ranges.Replica) bool { return topology.spots[m.Node] == nil || !r.Only.Admits(m.Region) })
		if len(inside) != min(usable, Replicas) {
			t.Fatalf("with %d nodes to use, the range is on %v", usable, desc.Replicas)
		}
	})
}

func TestRangesSpreadOverZonesWhenDealtAndOnceNodesNameThem(t *testing.T) {
	for _, zones := range []string{"aabbc", "aaaabbbbcccc", "abcabcabcabcabcabcabcabcabcabc", "aaaaaaaaaabbbbbbbbbbcccccccccc"} {
		topology, _ := NewTopology(nodesIn(zones), nil)
		unnamed, _ := NewTopology(nodesIn(string(slices.Repeat([]byte{'.'}, len(zones)))), nil)
		dealer, blind := topology.NewDealer(), unnamed.NewDealer()
		for id := range ranges.ID(100) {
			for _, confinement := range []Confinement{{"eu"}, nil} {
				dealt := &ranges.Descriptor{ID: id, Replicas: dealer.DealWithin(confinement, []string{"eu"})}
				moved := &ranges.Descriptor{ID: id, Replicas: blind.DealWithin(confinement, []string{"eu"})}
				r := Range{Desc: moved, Preferred: []string{"eu"}, Only: confinement}
				for range 20 {
					move, _ := topology.Next(r, func(ranges.NodeID) Standing { return Standing{} })
					apply(moved, move)
				}
				for _, desc := range []*ranges.Descriptor{dealt, moved} {
					perZone, most := map[string]int{}, 1
					if confinement != nil {
						most = 2
					}
					for _, member := range desc.Replicas {
						if s := topology.spots[member.Node]; s.Region == "eu" {
							perZone[s.Zone]++
						}
					}
					if max(perZone["a"], perZone["b"], perZone["c"]) > most || confinement != nil && topology.VitalZone(desc) != "" {
						t.Fatalf("in the zones %s, a range that may be in %v is on %v", zones, confinement, desc.Replicas)
					}
				}
			}
		}
	}
}
